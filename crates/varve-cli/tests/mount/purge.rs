//! `varve purge` through the mount's socket, beside programs on another mount.

use crate::local_access::start_accessible_mounts;
use crate::permissions::{NON_MEMBER, expect_denial};

#[test]
fn user_purges_own_files_except_those_that_another_node_has_open() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let program = mounts.cluster.get_scratch_path("varve");
    std::fs::copy(env!("CARGO_BIN_EXE_varve"), &program).unwrap();
    mounts.run_script(
        "mkdir -p scratch/run scratch/foreign; touch scratch/foreign/file
        for name in open mapped listed kept run/output; do echo contents > scratch/$name; done
        chown -R 1002 scratch; chown 0 scratch/foreign",
    );
    let script = format!(
        r#"
import mmap, subprocess
descriptor = os.open(f"{{SECOND}}/scratch/open", os.O_RDONLY)
with open(f"{{SECOND}}/scratch/mapped") as file:
    mapping = mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
os.stat(f"{{SECOND}}/scratch/listed")
line = f"{NON_MEMBER} {} purge scratch --older-than 0s --exclude {{FIRST}}/scratch/kept"
result = subprocess.run(line.split(), capture_output=True, text=True)
print(result.returncode, sorted(result.stdout.split()), result.stderr.count("cannot purge 'scratch/foreign/file'"))
print(sorted(os.listdir(f"{{SECOND}}/scratch")))
"#,
        program.display()
    );
    assert_eq!(
        mounts.run_python(&script),
        "1 ['scratch/listed', 'scratch/run/', 'scratch/run/output'] 1\n['foreign', 'kept', 'mapped', 'open']\n"
    );
    expect_denial(&mounts, NON_MEMBER, &format!("{} usage", program.display()), "EPERM");
    mounts.check_consistency();
}

#[test]
fn exclusion_applies_however_its_path_is_written() {
    let Some(mounts) = crate::fixture::MountedCluster::start() else { return };
    let script = r#"
mkdir -p 'a[1]'/{x,run/keep/tool}
ln -s "$FIRST/a[1]/run" 'a[1]/current'
touch 'a[1]/run/keep/tool/file'
purge() { "$VARVE" purge "$1" --older-than 0s --exclude "$2"; }
for pattern in "$FIRST/a[1]/x/../run/keep" "$FIRST/a[1]/run/k*" "$SECOND/a[1]/current/keep" 'a[1]/run/keep' current 'current/k*' 'a*/keep'; do
    purge "$FIRST/a[1]" "$pattern"
done
purge 'varve:/a[1]' current
purge 'a[1]/run/keep/tool' keep
purge . 'a[1]'
if purge 'a[1]' '*/../keep'; then exit 1; fi
purge 'a[1]' x
"#;
    let script = format!("VARVE={:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let output = mounts.run_script(&script);
    assert_eq!(output, "a[1]/run/keep/tool/file\na[1]/run/keep/tool/\na[1]/run/keep/\na[1]/run/\n");
}
