//! `fchmod`, `fchown` and `futimens` check the kernel's copy of the owner, without a request.

use crate::permissions::start_shared_mounts;

const HELPERS: &str = r#"
import subprocess
def change_mode_as(user_id, descriptor):
    return Call(lambda: (become_user(user_id), os.fchmod(descriptor, 0o755))).wait_for_result()
def open_directory(name):
    os.mkdir(name)
    return os.open(name, os.O_RDONLY)
def open_file(name):
    create_file(name)
    return os.open(name, os.O_RDONLY)
"#;

fn create_script(script: &str) -> String {
    format!("VARVE = {:?}\n{HELPERS}{script}", env!("CARGO_BIN_EXE_varve"))
}

/// The first `chown` of a directory revokes a pinned lease, and the others find a subscription.
#[test]
fn new_owner_can_use_a_descriptor_when_chown_has_returned() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
for open_inode in (open_directory, open_file, lambda name: os.open(name, os.O_WRONLY | os.O_CREAT)):
    results = set()
    for index in range(10):
        name = f"{id(open_inode)}-{index}"
        descriptor = open_inode(name)
        for user_id in (1002, 1003, 1004):
            os.chown(f"{SECOND}/{name}", user_id, user_id)
            results.add(change_mode_as(user_id, descriptor))
    print(*results)
"#;
    assert_eq!(mounts.run_race(&create_script(script)), "ok\nok\nok\n");
}

#[test]
fn new_owner_can_use_a_directory_that_this_mount_has_changed_or_opened_after_a_change() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
def change_open_directory(name):
    descriptor = open_directory(name)
    os.fchmod(descriptor, 0o711)
    return descriptor
def open_contended_directory(name):
    os.close(open_directory(name))
    os.chmod(f"{SECOND}/{name}", 0o711)
    return os.open(name, os.O_RDONLY)
for open_inode in (change_open_directory, open_contended_directory):
    results = set()
    for index in range(10):
        name = f"{open_inode.__name__}-{index}"
        descriptor = open_inode(name)
        os.chown(f"{SECOND}/{name}", 1002, 1002)
        results.add(change_mode_as(1002, descriptor))
    print(*results)
"#;
    assert_eq!(mounts.run_race(&create_script(script)), "ok\nok\n");
}

/// With its old group, the kernel would silently remove the bit from the request.
#[test]
fn setgid_bit_depends_on_the_new_group() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
descriptor = open_directory("directory")
os.fchown(descriptor, 1002, 0)
os.chown(f"{SECOND}/directory", -1, 1002)
print(Call(lambda: (become_user(), os.fchmod(descriptor, 0o2755))).wait_for_result(), oct(os.stat("directory").st_mode))
"#;
    assert_eq!(mounts.run_race(&create_script(script)), "ok 0o42755\n");
}

#[test]
fn chown_through_a_mounts_socket_reaches_that_mounts_kernel() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
environment = {name: value for name, value in os.environ.items() if name != "VARVE_CONFIG"}
for open_inode in (open_directory, open_file):
    descriptor = open_inode(open_inode.__name__)
    subprocess.run([VARVE, "chown", "1002", f"{FIRST}/{open_inode.__name__}"], env=environment, check=True)
    print(change_mode_as(1002, descriptor))
"#;
    assert_eq!(mounts.run_race(&create_script(script)), "ok\nok\n");
}

#[test]
fn simultaneous_chowns_of_an_inode_that_both_mounts_have_open_end() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
def change_owners(descriptor, first_id):
    for index in iterate_rounds(100):
        os.fchown(descriptor, first_id + index, -1)
for open_inode in (open_directory, open_file):
    descriptors = open_inode(open_inode.__name__), os.open(f"{SECOND}/{open_inode.__name__}", os.O_RDONLY)
    run_concurrently(lambda: change_owners(descriptors[0], 2000), lambda: change_owners(descriptors[1], 3000))
    print(len({os.fstat(descriptor).st_uid for descriptor in descriptors}))
"#;
    assert_eq!(mounts.run_race(&create_script(script)), "1\n1\n");
}
