//! Callers with other capabilities and namespaces than the mount, by system call and by socket.

use std::io::{BufRead, BufReader, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::process::Stdio;

use crate::fixture::{MountedCluster, list_names};
use crate::local_access::start_accessible_mounts;
use crate::permissions::{NON_MEMBER, expect_denial};

const NO_CAPABILITIES: &str = "setpriv --bounding-set -all --inh-caps -all";

/// `$LOCAL/contain COMMAND` runs a command in new mount and network namespaces, without the
/// cluster's directory, and with `varve` in its path.
fn start_container_mounts() -> Option<MountedCluster> {
    let mounts = start_accessible_mounts()?;
    mounts.run_script(&format!(
        r#"install {} "$LOCAL"; install /dev/stdin "$LOCAL/contain" <<'END'
#!/bin/sh
PATH=$LOCAL:$PATH exec unshare --mount --net sh -c 'mount -t tmpfs none {} && exec "$@"' - "$@"
END"#,
        env!("CARGO_BIN_EXE_varve"),
        mounts.cluster.get_directory().display()
    ));
    Some(mounts)
}

#[test]
fn each_capability_grants_only_its_own_calls() {
    let Some(mounts) = start_container_mounts() else { return };
    let calls = ["cat file", "mkdir new", "chmod 400 file", "chown 7 file"];
    let cases = [
        ("dac_read_search", "cat\n"),
        ("dac_override", "cat\nmkdir\n"),
        ("fowner", "chmod\n"),
        ("chown", "chown\n"),
    ];
    let create_case = |(name, expected_output)| {
        (format!("{NON_MEMBER} --inh-caps +{name} --ambient-caps +{name}"), expected_output)
    };
    let cases = cases.map(create_case).into_iter().chain([(NO_CAPABILITIES.into(), "")]);
    for (user, expected_output) in cases {
        for program in ["", "varve"] {
            let mut script = "rm -rf home; install -d -o 1001 home; cd home
                install -o 1001 -m 600 /dev/null file\n"
                .to_string();
            for call in calls {
                let name = call.split(' ').next().unwrap();
                script += &format!("! $LOCAL/contain {user} {program} {call} || echo {name}\n");
            }
            assert_eq!(mounts.run_script(&script), expected_output, "{user} {program}");
        }
    }
}

#[test]
fn root_of_a_user_namespace_is_privileged_over_its_mapped_ids_only() {
    let Some(mounts) = start_container_mounts() else { return };
    // The commands take the cluster's IDs, and system calls those of the namespace.
    for (program, owner) in [("", "5:6"), ("varve", "70004:70005")] {
        let script = format!(
            "rm -rf home; install -d -m 1777 -o 70001 -g 70001 home; cd home
            install -o 1001 -m 600 /dev/null unmapped; install -o 70002 -g 70002 -m 0 /dev/null mapped
            exec $LOCAL/contain {NON_MEMBER} unshare --user sh -c 'echo; read line; exec sh -ec \"$0\"' '
            {program} cat mapped; {program} mkdir sealed; {program} chmod 0 sealed
            {program} mv mapped sealed/file; {program} chown {owner} sealed/file
            {program} chmod 2750 sealed/file
            for call in cat rm \"chmod 666\" \"chown {owner}\"; do
                {program} $call unmapped < /dev/null || echo refused
            done'"
        );
        let mut command = mounts.create_script(&script);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn().unwrap();
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        for name in ["uid_map", "gid_map"] {
            std::fs::write(format!("/proc/{}/{name}", process.id()), "0 1002 1\n1 70000 100")
                .unwrap();
        }
        process.stdin.take().unwrap().write_all(b"\n").unwrap();
        let output = process.wait_with_output().unwrap();
        assert_eq!(output.stdout, b"refused\n".repeat(4), "{output:?}");
        assert_eq!(
            mounts.run_script("stat -c '%a %u:%g' home/{sealed,sealed/file,unmapped}"),
            "0 1002:1002\n2750 70004:70005\n600 1001:0\n"
        );
    }
}

#[test]
fn commands_in_a_container_reach_only_its_bind_mounts() {
    let Some(mounts) = start_container_mounts() else { return };
    mounts.run_script(
        r#"mkdir -p projects/{ocean,ice,input} "$LOCAL"/{output,input}; chmod -R 777 projects
        echo data > projects/input/file; ln -s ../ice projects/ocean/link
        install /dev/stdin "$LOCAL/bind" <<'END'
#!/bin/sh -e
mount --bind projects/ocean "$LOCAL/output"; mount --bind -o ro projects/input "$LOCAL/input"
cd "$LOCAL/output"; umount -l "$FIRST" "$SECOND"; exec "$@"
END"#,
    );
    let user = format!("$LOCAL/contain bind {NON_MEMBER}");
    let commands =
        "varve mkdir -p run/a/b; varve ls varve:/projects/ocean; varve cat $LOCAL/input/file";
    assert_eq!(mounts.run_script(&format!("{user} sh -ec '{commands}'")), "link\nrun\ndata\n");
    expect_denial(&mounts, &user, "varve rm $LOCAL/input/file", "Read-only file system");
    for call in ["ls", "mkdir", "rmdir", "chmod 700"] {
        for path in ["ice", "absent", "ocean/link/name"] {
            let script = format!("varve {call} varve:/projects/{path}");
            expect_denial(&mounts, &user, &script, "Permission denied");
        }
    }
    expect_denial(&mounts, &user, "varve ls varve:/projects", "Permission denied");
    assert_eq!(list_names(&mounts.second.join("projects")), ["ice", "input", "ocean"]);
}

#[test]
fn mount_connects_only_to_a_socket_of_the_calling_process() {
    let Some(mounts) = MountedCluster::start() else { return };
    let socket_id = u128::from(std::process::id());
    let address = SocketAddr::from_abstract_name(format!("varve-{socket_id:032x}")).unwrap();
    let _listener = UnixListener::bind_addr(&address).unwrap();
    let name = format!("{}.{socket_id}.1.0.", varve_client::SOCKET_XATTR_NAME);
    expect_denial(&mounts, "", &format!("setfattr -n {name} ."), "Operation not permitted");
    rustix::fs::setxattr(&mounts.first, name, &[], rustix::fs::XattrFlags::empty()).unwrap();
}

#[test]
fn overlay_reads_its_lower_layer_for_any_user() {
    let Some(mounts) = start_container_mounts() else { return };
    let output = mounts.run_script(&format!(
        r#"install -d -m 700 -o 1002 lower/home; echo data > lower/home/file; mkdir "$LOCAL"/{{a,b}}
        chown 1002 lower/home/file; chmod 600 lower/home/file; setfattr -n user.key -v value lower/home/file
        unshare --mount sh -ec 'mount -t overlay -o lowerdir=lower:$LOCAL/a none $LOCAL/b; cd $LOCAL/b
        {NON_MEMBER} cat home/file; {NON_MEMBER} getfattr --only-values -n user.key home/file'"#
    ));
    assert_eq!(output, "data\nvalue");
}
