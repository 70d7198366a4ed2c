//! What a mount requests ahead of a tree walk.

use crate::fixture::MountedCluster;

#[test]
fn recursive_walk_requests_sibling_directories_and_sees_later_changes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
import re, tomllib, urllib.request
def count_queries():
    config = tomllib.loads(open(f"{os.environ['CLUSTER']}/cluster.toml").read())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    texts = [opener.open(f"http://{server['metrics_address']}/metrics").read() for server in config["metadata_servers"]]
    return sum(map(int, re.findall(rb"^varve_mds_queries_total\S* (\d+)", b"".join(texts), re.M)))
DIRECTORY_COUNT, FILE_COUNT = 5, 12
for directory in range(DIRECTORY_COUNT):
    os.makedirs(f"{SECOND}/tree/{directory}/child")
    for file in range(FILE_COUNT):
        os.mknod(f"{SECOND}/tree/{directory}/child/{file}", 0o600)
os.mknod(f"{SECOND}/tree/file")
os.listdir("tree"), os.stat("tree/file"), os.stat("tree/0")
expected_count = count_queries() + DIRECTORY_COUNT * FILE_COUNT
os.listdir("tree/0")
wait_until(lambda: count_queries() >= expected_count)
os.chmod(f"{SECOND}/tree/1/child/0", 0o640)
os.unlink(f"{SECOND}/tree/2/child/0")
print(oct(os.stat("tree/1/child/0").st_mode), len(os.listdir("tree/2/child")))
"#,
    );
    assert_eq!(output, "0o100640 11\n");
}
