//! `varve bench --mount` on a local directory, where Linux is the reference for every answer that
//! the workloads expect.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tempfile::TempDir;
use varve_cluster::testing::{CommandOutput, wait_until};

fn create_bench_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_varve"));
    command.args(["bench", "--json", "--mount"]).arg(directory).args(arguments.split(' '));
    command
}

fn run_bench(directory: &Path, arguments: &str) -> Value {
    CommandOutput::capture(&mut create_bench_command(directory, arguments)).expect_json()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let list_entry = |path: PathBuf| if path.is_dir() { list_files(&path) } else { vec![path] };
    entries.flat_map(|entry| list_entry(entry.path())).collect()
}

fn get_count(report: &Value, operation: &str) -> u64 {
    report["operations"][operation]["count"].as_u64().unwrap_or(0)
}

#[test]
fn every_workload_expects_the_answers_of_linux() {
    let directory = TempDir::new().unwrap();
    for (workload, operation) in [
        ("populate --files 3000 --large-directory 500", "create"),
        ("climate --reads-per-update 3 --old-reads-per-update 0.5", "stat_old_file"),
        ("striped-mkdir", "mkdir"),
        ("rename-tree", "rename_directory"),
        ("link", "link"),
        ("create", "create"),
        ("create-shared", "create"),
        ("stat", "stat"),
        ("readdir", "readdir"),
        ("unlink", "unlink"),
        ("job-start", "mkdir"),
        ("stat-storm --storm-processes 1", "stat"),
    ] {
        let arguments = format!("{workload} --processes 3 --rate 5000 --warm-up 0 --duration 1");
        let report = run_bench(directory.path(), &arguments);
        assert_eq!(report["mismatch_count"], 0, "{workload}");
        assert!(get_count(&report, operation) > 0, "{workload}: {}", report["operations"]);
    }
}

#[test]
fn populate_makes_exactly_the_requested_files_with_names_from_the_seed() {
    let names = [2, 5].map(|process_count| {
        let directory = TempDir::new().unwrap();
        let arguments = format!("populate --files 2500 --seed 9 --processes {process_count}");
        assert_eq!(get_count(&run_bench(directory.path(), &arguments), "create"), 2500);
        CommandOutput::capture(&mut create_bench_command(directory.path(), &arguments))
            .expect_failure(1, &["seed-9", "pass another --seed"]);
        let mut paths = list_files(directory.path());
        paths.sort();
        let relative_paths = paths.iter().map(|path| path.strip_prefix(&directory).unwrap());
        relative_paths.map(Path::to_owned).collect::<Vec<_>>()
    });
    assert_eq!(names[0].len(), 2500);
    assert_eq!(names[0], names[1]);
}

#[test]
fn a_lost_file_and_a_wrong_link_count_are_wrong_answers() {
    type Damage = fn(&Path);
    let damages: [(Damage, &str); 2] = [
        (|path| fs::remove_file(path).unwrap(), "ENOENT"),
        (|path| fs::hard_link(path, path.with_extension("extra")).unwrap(), "link count 2"),
    ];
    for (damage_file, expected_text) in damages {
        let directory = TempDir::new().unwrap();
        let arguments = "stat --processes 1 --files 2 --rate 100 --duration 600";
        let mut command = create_bench_command(directory.path(), arguments);
        let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("both files exist", || list_files(directory.path()).len() == 2);
        damage_file(&list_files(directory.path())[0]);
        let output = CommandOutput::from(child.wait_with_output().unwrap());
        output.expect_failure(1, &["wrong answers: 1", "stat \"/bench/", expected_text]);
        assert_eq!(serde_json::from_str::<Value>(&output.stdout).unwrap()["mismatch_count"], 1);
    }
}

#[test]
fn reports_of_generators_with_a_common_start_merge() {
    let directory = TempDir::new().unwrap();
    let start_seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 8;
    let arguments = format!(
        "create-shared --processes 2 --rate 500 --warm-up 0 --duration 1 --start-at {start_seconds}"
    );
    let reports = std::thread::scope(|scope| {
        let threads = [(); 2].map(|()| scope.spawn(|| run_bench(directory.path(), &arguments)));
        threads.map(|thread| thread.join().unwrap())
    });
    let mut parents: Vec<_> =
        list_files(directory.path()).iter().map(|path| path.parent().unwrap().to_owned()).collect();
    parents.dedup();
    assert_eq!(parents.len(), 1, "the generators share one directory");

    for (name, report) in ["a.json", "b.json"].iter().zip(&reports) {
        fs::write(directory.path().join(name), report.to_string()).unwrap();
    }
    let merge_reports = |names| {
        let mut command = create_bench_command(directory.path(), &format!("merge {names}"));
        CommandOutput::capture(command.current_dir(&directory))
    };
    let merged = merge_reports("a.json b.json").expect_json();
    let counts = reports.each_ref().map(|report| get_count(report, "create"));
    assert_eq!(get_count(&merged, "create"), counts[0] + counts[1]);
    assert_eq!(merged["total_ops_per_second"], (counts[0] + counts[1]) as f64);
    let get_maximum = |report: &Value| report["operations"]["create"]["max_ms"].as_f64().unwrap();
    assert_eq!(get_maximum(&merged), get_maximum(&reports[0]).max(get_maximum(&reports[1])));
    assert_eq!(merged["timeline"].as_array().unwrap().len(), 10);
    merge_reports("a.json a.json").expect_failure(1, &["given twice"]);
}
