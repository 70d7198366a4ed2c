//! A mount's metrics and log, and the dashboard.

use std::path::{Path, PathBuf};

use varve_cluster::testing::{report_skip, require_root};

use crate::fixture::MountedCluster;

const PROJECT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn run_script(script: &str) -> Option<String> {
    let program = env!("CARGO_BIN_EXE_varve");
    let prelude = include_str!("monitoring.py");
    let script = format!("\nos.environ['VARVE'] = {program:?}\n{prelude}{script}");
    Some(MountedCluster::start_without_inline_files(&[])?.run_contents_script(&script))
}

#[test]
fn metrics_have_the_requests_and_bytes_of_each_job() {
    run_script(
        r#"
address = find_free_address()
mount_cluster("--metrics-address", address)
run_job(41, b'a "name"\\ \n} 7 \xff', address), run_job(42, b"x" * 5000, address)
lines = fetch_text(address, "/metrics").splitlines()
for job_id in 41, 42:
    assert f'varve_mount_written_bytes_total{{job_id="{job_id}"}} {3 << 20}' in lines, lines
    assert f'varve_mount_read_bytes_total{{job_id="{job_id}"}} {2 << 20}' in lines, lines
    assert f'varve_mount_request_seconds_bucket{{le="+Inf",job_id="{job_id}",kind="metadata_change"}} 1' in lines, lines
assert 'varve_mount_written_bytes_total{job_id="none"} 0' in lines, lines
assert r'varve_mount_job_name{job_id="41",job_name="a \"name\"\\ \n} 7 �"} 1' in lines, lines
assert f'varve_mount_job_name{{job_id="42",job_name="{"x" * 128}"}} 1' in lines, lines

with pause_servers(*(f"mds-{index}" for index in range(4))):
    call = Call(os.mkdir, f"{MOUNT_POINT}/directory")
    wait_until(lambda: "varve_mount_running_requests 0" not in fetch_text(address, "/metrics"))
assert call.wait_for_result() == "ok"
wait_until(lambda: "varve_mount_running_requests 0" in fetch_text(address, "/metrics"))

for bad_address in address, "no-port":
    command = [VARVE, "mount", "--config", f"{CLUSTER}/cluster.toml", "--metrics-address", bad_address, LOCAL]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and f'cannot listen on "{bad_address}"' in result.stderr, result
"#,
    );
}

#[test]
fn each_query_of_the_dashboard_has_data_in_prometheus() {
    let tool_directory = std::env::var_os("VARVE_TEST_TOOLS")
        .map_or_else(|| Path::new(PROJECT_DIRECTORY).join("target/test-tools"), PathBuf::from);
    let prometheus = tool_directory.join("prometheus/usr/bin/prometheus");
    if !prometheus.exists() {
        return report_skip("scripts/install-prometheus.sh has not run");
    }
    let script = r#"
mount_address, address = find_free_address(), find_free_address()
mount_cluster("--metrics-address", mount_address)
targets = [mount_address, *re.findall('metrics_address = "(.*)"', open(f"{CLUSTER}/cluster.toml").read())]
scrape_config = {"job_name": "varve", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
write_file(f"{LOCAL}/prometheus.yml", json.dumps({"scrape_configs": [scrape_config]}).encode())
panels = json.load(open(f"{PROJECT}/packaging/grafana-dashboard.json"))["panels"]
queries = {target["expr"].replace("$__rate_interval", "5m") for panel in panels for target in panel.get("targets", [])}
assert len(queries) > 15

def run_query(query: str) -> list[dict]:
    results = json.loads(fetch_text(address, "/api/v1/query?" + urllib.parse.urlencode({"query": query})))["data"]["result"]
    return [result for result in results if result["value"][1] != "NaN"]

def is_ready() -> bool:
    with contextlib.suppress(OSError):
        return len(run_query("up == 1")) == len(targets)
    return False

def have_all_queries_data() -> bool:
    run_job(41, b'a "name"\n', mount_address)
    os.unlink(f"{MOUNT_POINT}/41")
    queries.difference_update(list(filter(run_query, queries)))
    return not queries

options = [f"--config.file={LOCAL}/prometheus.yml", f"--storage.tsdb.path={LOCAL}/tsdb", f"--web.listen-address={address}"]
with run_process(PROMETHEUS, *options):
    wait_until(is_ready)
    wait_until(have_all_queries_data, lambda: "\n".join(queries))
    assert [result["metric"]["job_name"] for result in run_query("varve_mount_job_name")] == ['a "name"\n']
"#;
    run_script(&format!("PROJECT, PROMETHEUS = {PROJECT_DIRECTORY:?}, {prometheus:?}{script}"));
}

#[test]
fn background_mount_logs_to_the_journal() {
    if !Path::new("/lib/systemd/systemd-journald").exists() {
        return report_skip("systemd-journald is not installed");
    } else if !require_root() {
        return;
    }
    run_script(
        r#"
CLONE_NEWNS = 0x20000
assert LIBC.unshare(CLONE_NEWNS) == 0
subprocess.run("mount --make-rprivate /; mount -t tmpfs none /run; mount -t tmpfs none /var/log", shell=True, check=True)
if not os.path.exists("/etc/machine-id") or not read_file("/etc/machine-id").strip():
    os.mkdir("/run/upper"), os.mkdir("/run/work")
    subprocess.run("mount -t overlay none /etc -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work", shell=True, check=True)
    write_file("/etc/machine-id", b"1" * 32 + b"\n")

def read_journal() -> str:
    return subprocess.run(["journalctl", "--identifier=varve-mount"], capture_output=True, text=True).stdout

with run_process("/lib/systemd/systemd-journald"):
    wait_until(lambda: subprocess.run(["systemd-cat", "true"], capture_output=True).returncode == 0)
    mount_cluster()
    try:
        wait_until(lambda: f'mounted path="{MOUNT_POINT}"' in read_journal(), read_journal)
    finally:
        LIBC.umount2(MOUNT_POINT.encode(), 2)
"#,
    );
}
