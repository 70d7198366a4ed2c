//! POSIX access control lists, through mounts, their sockets and the commands.

use varve_client::Client;
use varve_cluster::testing::expect_failure;
use varve_proto::{ACCESS_ACL_XATTR, ACCESS_READ, Credentials, Errno, XattrChange};

use crate::fixture::MountedCluster;
use crate::local_access::{run_with_client, start_accessible_mounts};
use crate::permissions::{NON_MEMBER, expect_denial};
use crate::watches::run_as_user;

const PROGRAM: &str = env!("CARGO_BIN_EXE_varve");
const CREATE_TREE: &str = r#"
mkdir -p "$LOCAL"/tree/{project/run,plain} && cd "$LOCAL/tree"
echo a > project/shared; echo b > project/denied; echo c > project/plain; mkfifo project/fifo
chown -R 1001:500 . && chmod 2750 project && chmod 640 project/shared
setfacl -m u:1002:rw,g:7:r project/shared project/fifo; setfacl -m u:1002:- project/denied
setfacl -m u:1002:rx,d:u:1002:rwx,d:o::- project; echo d > project/inherited
describe_tree() (cd "$1" && find . | sort | xargs getfacl -n)
compare_tree() { diff <(describe_tree "$LOCAL/tree") <(describe_tree "$1"); }
cd "$FIRST"
"#;

/// The script's function `varve` runs the program with the cluster's credentials.
#[track_caller]
fn run_with_program(mounts: &MountedCluster, script: &str) -> String {
    let config_path = mounts.cluster.get_config_path();
    mounts.run_script(&format!(
        "varve() {{ VARVE_CONFIG={config_path:?} {PROGRAM:?} \"$@\"; }}\n{script}"
    ))
}

#[test]
fn random_calls_give_the_results_of_a_local_file_system() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
results = set().union(*(compare_calls(seed, 250) for seed in range(8)))
assert results >= {True, False, "EACCES", "EPERM"}, results
"#;
    mounts.run_python(&[include_str!("acls.py"), script].concat());
    mounts.check_consistency();
}

#[test]
fn revoked_entry_stops_working_on_every_interface_at_once() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        "mkdir -m 700 run; echo a > run/file; mkfifo -m 600 fifo; install -m 600 run/file file",
    );
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    let client = client.with_credentials(Credentials::new(1002, 1002, Vec::new()));
    let check_client = async |client: &Client, expected: Result<(), _>| {
        // The second round is answered from leases.
        for _ in 0..2 {
            let open = client.open("/file", varve_client::OpenOptions::READ);
            assert_eq!(open.await.map(drop), expected);
            assert_eq!(client.stat("/run/file").await.map(drop), expected);
            assert_eq!(client.stat("/run/..").await.map(drop), expected);
            assert_eq!(client.read_directory("/run").await.map(drop), expected);
            let fifo = client.stat("/fifo").await.unwrap().node;
            assert_eq!(client.check_access_of(fifo, ACCESS_READ).await, expected);
        }
    };
    let scripts = ["cat file", "cat run/file", "ls run", "cd run", ": <> fifo"];
    for (option, is_granted) in [
        ("-m u:1002:rwx", true),
        ("-m u:1002:-,m::rwx", false),
        ("-m u:1002:rwx", true),
        ("-b", false),
    ] {
        mounts.run_script(&format!(r#"cd "$SECOND"; setfacl {option} run file fifo"#));
        let expected = if is_granted { Ok(()) } else { Err(Errno::EACCES.into()) };
        runtime.block_on(check_client(&client, expected.clone()));
        for script in scripts {
            match is_granted {
                true => drop(mounts.run_script(&format!("{NON_MEMBER} bash -c '{script}'"))),
                false => expect_denial(&mounts, NON_MEMBER, script, "Permission denied"),
            }
        }
        run_as_user(|| {
            run_with_client(&mounts.first, async |client| check_client(&client, expected).await)
        });
    }
}

#[test]
fn archivers_and_commands_keep_acls() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
mkdir target; setfacl -dm u:77:rwx target
cp -a "$LOCAL/tree" copied; rsync -aA "$LOCAL/tree/" target/synced
tar --acls -C "$LOCAL" -c tree | tar --acls -x
varve cp -a "$LOCAL/tree" varve:/target/imported
varve snapshot create first; varve restore --snapshot first /copied /target/restored
cd "$SECOND"
for copy in copied target/{synced,imported,restored} tree .snapshots/first/tree; do compare_tree $copy; done
cp -a copied "$LOCAL/exported"; compare_tree "$LOCAL/exported"
varve backup /tree "$LOCAL/backup"; compare_tree "$LOCAL/backup/current"

for top in "$LOCAL/tree" tree; do
    setfacl -b $top/project/{shared,inherited}; setfacl -m g:9:r $top/plain $top/project/denied
    touch $top/project/new; setfacl -b $top/project/new
done
varve backup /tree "$LOCAL/backup"; compare_tree "$LOCAL/backup/current"
varve cp -aT "$LOCAL/tree" varve:/target/imported; compare_tree target/imported
"#;
    run_with_program(&mounts, &[CREATE_TREE, script].concat());
    mounts.check_consistency();
}

#[test]
fn snapshot_enforces_the_acls_of_its_time() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
cp -a "$LOCAL/tree/project" .; varve snapshot create first; setfacl -Rb project
mkdir "$LOCAL/snapshot"; varve mount --snapshot first "$LOCAL/snapshot"; trap 'umount "$LOCAL/snapshot"' EXIT
for top in "$SECOND/.snapshots/first" "$LOCAL/snapshot" .; do
    for name in shared denied; do $USER cat $top/project/$name || echo refused; done
done
"#;
    let output = run_with_program(&mounts, &format!("USER='{NON_MEMBER}'{CREATE_TREE}{script}"));
    assert_eq!(output, "a\nrefused\na\nrefused\nrefused\nrefused\n");
}

#[test]
fn commands_apply_the_umask_only_without_a_default_acl() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = format!(
        r#"umask 027; install -m 666 /dev/null "$LOCAL/source"; install {PROGRAM:?} "$LOCAL/varve"
        create_inodes() {{
            "$@" mkdir -p $top/a/b; "$@" mkdir -m 775 $top/c; "$@" touch $top/d
            "$@" cp "$LOCAL/source" $PREFIX$top/e; (cd $top; find . | sort | xargs getfacl -cn | grep .)
        }}
        for acl in "" d:u:5:rwx,d:o::rx; do
            tops=("$LOCAL/expected" direct socket); rm -rf "${{tops[@]}}"; mkdir -m 777 "${{tops[@]}}"
            [ -z "$acl" ] || setfacl -m $acl "${{tops[@]}}"
            expected=$(top="$LOCAL/expected" PREFIX= create_inodes env)
            diff - <(top=direct PREFIX=varve: create_inodes varve) <<< "$expected"
            diff - <(top=socket PREFIX=varve: create_inodes {NON_MEMBER} "$LOCAL/varve") <<< "$expected"
        done
        varve ls -l /direct | cut -c -11"#
    );
    let output = run_with_program(&mounts, &script);
    assert_eq!(output, "drwxrwxr-x+\ndrwxrwxr-x+\n-rw-rw-r--+\n-rw-rw-r--+\n");
}

#[tokio::test]
async fn invalid_acl_is_refused_and_the_largest_is_enforced() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(&format!(
        "install -m 600 /dev/null file; seq -f u:%g:r 496 1002 | setfacl -M - file
        cd $SECOND; {NON_MEMBER} cat file"
    ));
    expect_denial(&mounts, "", "setfacl -m u:1:r file", "Argument list too long");
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    let node = client.stat("/file").await.unwrap().node;
    let value = client.get_xattr_of(node, ACCESS_ACL_XATTR).await.unwrap();
    let invalid_values = [
        (value[..value.len() - 8].to_vec(), Errno::EINVAL),
        (value[..7].to_vec(), Errno::EINVAL),
        ([&value[..20], &value[12..]].concat(), Errno::E2BIG),
    ];
    for (invalid_value, errno) in invalid_values {
        let change = XattrChange::Set(invalid_value);
        assert_eq!(client.change_xattr_of(node, ACCESS_ACL_XATTR, change).await, Err(errno.into()));
    }
    assert_eq!(client.get_xattr_of(node, ACCESS_ACL_XATTR).await, Ok(value));
}

#[test]
fn mount_without_acls_refuses_the_inodes_that_have_one() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let mut config = mounts.cluster.load_config().unwrap();
    config.acls = Some(false);
    config.save_file(&mounts.cluster.get_config_path()).unwrap();
    let script = r#"
mkdir -m 777 plain denied; mkfifo -m 666 fifo; setfacl -m u:1002:- denied fifo; setfacl -dm u:5:rw,o::r plain
varve snapshot create first
mkdir "$LOCAL/mount"; varve mount "$LOCAL/mount"; trap 'cd /; umount "$LOCAL/mount"' EXIT; cd "$LOCAL/mount"
for top in . .snapshots/first; do
    for script in "cd $top/plain" "cd $top/denied" ": <> $top/fifo"; do $USER bash -c "$script" && echo -n "1" || echo -n "0"; done
done
setfacl -m u:5:r plain || echo " unsupported"
umask 077; touch plain/new; getfacl -cn "$FIRST/plain/new" | grep other
"#;
    let output = run_with_program(&mounts, &format!("USER='{NON_MEMBER}'{script}"));
    assert_eq!(output, "100100 unsupported\nother::r--\n");
}

/// Root does not own the inodes, so the check of each `open` reads the list before the descriptor exists.
#[test]
fn descriptor_returns_the_acl_that_another_node_has_set() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
import subprocess
def read_acl(target, name):
    try:
        return os.getxattr(target, f"system.posix_acl_{name}")
    except OSError as error:
        assert error.errno == errno.ENODATA, error
create_file("file"), os.mkdir("directory")
commands = ["setfacl -m u:7:r,u:8:r", "setfacl -x u:7", "chmod g+w", "setfacl -b", "setfacl -m u:9:w"]
for path, extra_commands in (("file", []), ("directory", ["setfacl -m d:u:7:r", "setfacl -x d:u:7", "setfacl -k"])):
    os.chown(path, 1001, 1001)
    descriptor = os.open(path, os.O_RDONLY)
    for command in commands + extra_commands:
        subprocess.run([*command.split(), f"{SECOND}/{path}"], check=True)
        for name in ("access", "default"):
            assert read_acl(descriptor, name) == read_acl(f"{SECOND}/{path}", name), (path, command, name)
"#;
    mounts.run_race(script);
}

#[test]
fn removed_directory_keeps_its_acl() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        "install -d -o 1001 -m 700 shared; setfacl -m u:1002:rwx,d:u:1002:rx shared
         mkdir shared/granted; mkdir -m 755 plain; chmod 777 .",
    );
    let script = r#"
become_user()
for path in ("shared/granted", "plain"):
    os.chdir(f"{FIRST}/{path}"), os.stat("."), os.rmdir(f"{SECOND}/{path}")
    print(capture_errno(os.stat, "file"), capture_errno(os.chdir, ".."))
"#;
    assert_eq!(mounts.run_race(script), "ENOENT ok\nENOENT ok\n");
}

#[test]
fn walk_that_an_acl_permits_is_not_refused_beside_a_removal() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("install -d -o 1001 -m 700 shared; setfacl -m u:1002:rx,d:u:1002:rx shared");
    let script = r#"
def walk_directory():
    become_user()
    for _ in iterate_rounds(20_000):
        for function, path in ((os.stat, "shared/run/file"), (os.listdir, "shared/run")):
            with contextlib.suppress(FileNotFoundError):
                function(path)
walk = Call(walk_directory)
with repeat_in_background(lambda: (os.mkdir(f"{SECOND}/shared/run"), os.rmdir(f"{SECOND}/shared/run"))):
    print(walk.wait_for_result())
"#;
    assert_eq!(mounts.run_race(script), "ok\n");
}

#[test]
fn user_copies_a_tree_below_a_default_acl_that_restricts_the_owner() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = format!(
        r#"install -m 755 {PROGRAM:?} varve; mkdir -p source/output; echo a > source/output/file
           chown -R 1002:1002 source
           for bits in rw rx; do
               install -d -o 1002 $bits; setfacl -d -m u::$bits,g::r,o::r $bits
               {NON_MEMBER} ./varve cp -a source varve:$bits/copy; diff -r source $bits/copy
           done"#
    );
    mounts.run_script(&script);
}

#[test]
fn fifo_descriptor_returns_the_acl_that_another_node_has_set() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("mkfifo fifo; setfacl -m u:7:r,u:8:r fifo");
    let script = r#"
import subprocess
read_acl = lambda target: os.getxattr(target, "system.posix_acl_access")
read_acl(descriptor := os.open("fifo", os.O_RDWR))
subprocess.run(["setfacl", "-x", "u:7", f"{SECOND}/fifo"], check=True)
print(read_acl(descriptor) == read_acl(f"{SECOND}/fifo"))
"#;
    assert_eq!(mounts.run_python(script), "True\n");
}

#[test]
fn parent_path_and_bind_mount_return_the_acl_that_another_node_has_set() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        r#"mkdir -p parent/child directory "$LOCAL/directory"; touch file "$LOCAL/file"
        setfacl -m u:7:r,u:8:r parent directory file"#,
    );
    let script = r#"
import subprocess
CLONE_NEWNS, LOCAL = 0x20000, os.environ["LOCAL"]
assert LIBC.unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rslave", "/"], check=True)
for name in ("directory", "file"):
    subprocess.run(["mount", "--bind", f"{FIRST}/{name}", f"{LOCAL}/{name}"], check=True)
read_acl = lambda path: os.getxattr(path, "system.posix_acl_access")
os.chdir("parent/child")
for name, path in (("parent", ".."), ("directory", f"{LOCAL}/directory"), ("file", f"{LOCAL}/file")):
    read_acl(path)
    subprocess.run(["setfacl", "-x", "u:7", f"{SECOND}/{name}"], check=True)
    if read_acl(path) != read_acl(f"{SECOND}/{name}"):
        print(name)
"#;
    assert_eq!(mounts.run_race(script), "");
}

#[test]
fn path_descriptor_and_another_users_fifo_return_the_acl_that_another_node_has_set() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        "mkdir directory; touch file; mkfifo fifo; setfacl -m u:7:r,u:1002:rwx directory file fifo",
    );
    let script = r#"
import subprocess
read_acl = lambda path: os.getxattr(path, "system.posix_acl_access")
for name, flags in (("directory", os.O_PATH), ("file", os.O_PATH), ("fifo", os.O_RDWR)):
    os.seteuid(1002)
    path = f"/proc/self/fd/{os.open(name, flags)}"
    os.seteuid(0), read_acl(path)
    subprocess.run(["setfacl", "-x", "u:7", f"{SECOND}/{name}"], check=True)
    if read_acl(path) != read_acl(f"{SECOND}/{name}"):
        print(name)
"#;
    assert_eq!(mounts.run_race(script), "");
}

#[test]
fn parent_path_returns_the_first_acl_that_another_node_has_set() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("mkdir -p parent/child");
    let script = r#"
import subprocess
os.chdir("parent/child")
read_acl = lambda: capture_errno(os.getxattr, "..", "system.posix_acl_access")
assert read_acl() == "ENODATA"
subprocess.run(["setfacl", "-m", "u:7:r", f"{SECOND}/parent"], check=True)
print(read_acl())
"#;
    let output = mounts.run_race(script);
    expect_failure("names-7", || {
        anyhow::ensure!(output == "ok\n", "getxattr gives {output}");
        Ok(())
    });
}

#[test]
fn removed_directory_has_an_acl_that_no_check_has_read() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
import subprocess
for index, root in enumerate((FIRST, SECOND)):
    os.chdir(FIRST), os.mkdir(name := f"shared-{index}", 0o700)
    subprocess.run(["setfacl", "-m", "u:1002:rwx", f"{root}/{name}"], check=True)
    os.chdir(name), os.rmdir(f"{root}/{name}")
    for user_id in (1003, 1002):
        if (process_id := os.fork()) == 0:
            become_user(user_id), print(capture_errno(os.chdir, ".."), flush=True), os._exit(0)
        os.waitpid(process_id, 0)
"#;
    assert_eq!(mounts.run_race(script), "EACCES\nok\n".repeat(2));
}
