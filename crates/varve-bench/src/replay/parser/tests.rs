use proptest::prelude::*;

use super::*;

const CLEAN_TRACE: &str = "7\tok\tphase\tsetup\n7\tok\tmkdir\t/a\t-1\n7\tok\tbarrier\tready\t2\n\
    9\tok\tbarrier\tready\t2\n9\tENOENT\tstat\t/a/b c\n9\tok\tsymlink\t../x\t/a/y\n\
    9\tok\tstat\t/a/y\t1\n9\tany\treaddir\t/a\t1\n9\tok\tchmod\t/a\t0750\n";

/// Returns each step as text, without its line number.
fn describe_trace(bytes: &[u8]) -> Vec<String> {
    let trace = parse_trace(bytes).unwrap();
    let get_path = |path: &PathReference| {
        let mut buffer = Vec::new();
        trace.write_path(*path, &mut buffer);
        String::from_utf8(buffer).unwrap()
    };
    let describe_step = |(_, step)| match step {
        Step::Execute(operation, expected) => {
            format!("{:?} {expected:?}", operation.map_paths(get_path))
        }
        Step::Wait(arrival) => format!("wait for {}", arrival.required_count),
        Step::EnterPhase(index) => trace.phase_names.get_string(index).escape_ascii().to_string(),
    };
    trace.programs.iter().flat_map(Program::iterate_steps).map(describe_step).collect()
}

fn get_error(text: &str) -> String {
    format!("{:#}", parse_trace(text.as_bytes()).err().expect("the trace is invalid"))
}

#[test]
fn lines_become_steps_of_their_process() {
    let expected_steps = [
        "setup",
        r#"Mkdir("/a", StripeCount(-1)) Success"#,
        "wait for 2",
        "wait for 2",
        r#"Stat("/a/b c") Error(ENOENT)"#,
        r#"Symlink("../x", "/a/y") Success"#,
        r#"Stat("/a/y") LinkCount(1)"#,
        r#"Readdir("/a") Any"#,
        r#"Chmod("/a", 488) Success"#,
    ];
    assert_eq!(describe_trace(CLEAN_TRACE.as_bytes()), expected_steps);
}

#[test]
fn windows_files_and_blank_lines_read_like_the_clean_trace() {
    let windows_text = format!("\u{feff}{}", CLEAN_TRACE.replace('\n', "\r\n"));
    for bytes in [
        windows_text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        windows_text.into_bytes(),
        CLEAN_TRACE.replace('\n', "\n\n \t\r\n").into_bytes(),
        CLEAN_TRACE.replace('\n', "\t\t\n").into_bytes(),
        CLEAN_TRACE.trim_end().into(),
    ] {
        assert_eq!(describe_trace(&bytes), describe_trace(CLEAN_TRACE.as_bytes()));
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (line, expected_text) in [
        ("1 ok create /a", "separated by tabs"),
        ("1\tfine\tcreate\t/a", "\"fine\" is not ok, any or an errno"),
        ("1\tok\ttouch\t/a", "unknown operation \"touch\""),
        ("1\tok\tmkdir\t/a", "mkdir takes PATH STRIPE_COUNT"),
        ("1\tok\tcreate\ta", "\"a\" is not absolute"),
        ("1\tok\tchmod\t/a\t999", "\"999\" is not an octal mode"),
        ("1\tok\tstat\t/a\t-1", "\"-1\" is not a valid link count"),
        (&"x".repeat(100_000), "longer than 65536 bytes"),
    ] {
        let error = get_error(&format!("1\tok\tcreate\t/b\n\n{line}\n"));
        assert!(error.starts_with("line 3: ") && error.contains(expected_text), "{error}");
    }
}

#[test]
fn barriers_that_cannot_complete_are_refused() {
    let error = get_error("1\tok\tbarrier\ta\t3\n2\tok\tbarrier\ta\t3\n");
    assert!(error.contains("line 1: barrier \"a\" can never complete"), "{error}");
    assert!(error.contains("waits for 3 processes, but only 2"), "{error}");
    let opposite_orders =
        "1\tok\tbarrier\ta\t2\n1\tok\tbarrier\tb\t2\n2\tok\tbarrier\tb\t2\n2\tok\tbarrier\ta\t2\n";
    assert!(get_error(opposite_orders).contains("can never complete"));
    let reused_id = "1\tok\tbarrier\ta\t2\n2\tok\tbarrier\ta\t2\n".repeat(2);
    assert_eq!(parse_trace(reused_id.as_bytes()).unwrap().barrier_count, 2);
}

proptest! {
    #[test]
    fn damaged_traces_never_panic(edits in prop::collection::vec((0..CLEAN_TRACE.len(), any::<u8>()), 1..8)) {
        let mut bytes = CLEAN_TRACE.as_bytes().to_vec();
        edits.into_iter().for_each(|(index, byte)| bytes[index] = byte);
        if let Ok(trace) = parse_trace(bytes.as_slice()) {
            let steps = trace.programs.iter().flat_map(Program::iterate_steps);
            let operation_count = steps.filter(|(_, step)| matches!(step, Step::Execute(..))).count();
            prop_assert_eq!(operation_count as u64, trace.operation_count);
        }
    }
}
