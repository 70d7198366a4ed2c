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
