//! Unmodified programs on a mount. `scripts/install-mount-clients.sh` installs them.

use std::path::{Path, PathBuf};
use std::process::Command;

use varve_cluster::testing::{CommandOutput, report_skip, require_root};

use crate::fixture::MountedCluster;

const MANIFEST_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

/// Makes `$LOCAL/tree`: the project's sources, with links, odd names, modes and a sparse file.
const CREATE_TREE: &str = r#"
    cp -R "$SOURCES" "$LOCAL/tree"
    (
        cd "$LOCAL/tree"
        mkdir -p 'odd names/empty'
        printf 'x' > $'odd names/new\nline \xff'
        ln varve-cli/Cargo.toml 'odd names/hard link'
        ln -s ../varve-cli 'odd names/symbolic link'
        head -c 5000000 /dev/urandom > random
        truncate -s 20M sparse; echo end >> sparse
        chmod 440 random; touch -d 1960-01-01 sparse
    )
    describe_tree() {
        (cd "$1"; find . -type f -printf '%p %m %n %s %Ts\n' -o -printf '%p %y %m %l\n' | sort)
    }
    compare_trees() {
        diff -r --no-dereference "$1" "$2"
        diff -a <(describe_tree "$1") <(describe_tree "$2")
    }
"#;

/// Runs `script` on new mounts if the command `probe` succeeds, then runs fsck. Returns stdout.
fn run_client(probe: &str, script: &str) -> Option<String> {
    run_client_on(MountedCluster::start, probe, script)
}

fn run_client_on(
    start_mounts: fn() -> Option<MountedCluster>,
    probe: &str,
    script: &str,
) -> Option<String> {
    let crates_directory = Path::new(MANIFEST_DIRECTORY).parent().unwrap();
    let tool_directory = std::env::var_os("VARVE_TEST_TOOLS")
        .map_or_else(|| crates_directory.join("../target/test-tools"), PathBuf::from);
    let tool_directory = tool_directory.display();
    let system_path = std::env::var("PATH").unwrap();
    let search_path = format!("{tool_directory}/bin:{tool_directory}/python/bin:{system_path}");
    let probe_output =
        CommandOutput::capture(Command::new("bash").args(["-c", probe]).env("PATH", &search_path));
    if probe_output.exit_code != Some(0) {
        report_skip(&format!("`{probe}` failed; run scripts/install-mount-clients.sh"));
        return None;
    }
    let mounts = start_mounts()?;
    let mut command = mounts.create_script(script);
    command.env("PATH", search_path).env("SOURCES", crates_directory);
    let stdout = CommandOutput::capture(&mut command).expect_success();
    mounts.check_consistency();
    Some(stdout)
}

#[test]
fn pjdfstest_has_no_failure() {
    // The paths of its sockets must fit in 108 bytes, whatever the length of `TMPDIR`.
    let script = r#"mkdir striped; mkdir striped/single
        alias=$(mktemp --dry-run /tmp/XXXXXX); ln -s "$FIRST" "$alias"; trap 'rm "$alias"' EXIT
        pjdfstest -c "$SOURCES/varve-cli/tests/mount/pjdfstest.toml" -p "$alias/striped/single"
        pjdfstest -c "$SOURCES/varve-cli/tests/mount/pjdfstest.toml" -p "$alias""#;
    if require_root()
        && let Some(stdout) = run_client("command -v pjdfstest", script)
    {
        assert_eq!(stdout.matches(" 0 failed").count(), 2, "{stdout}");
    }
}

/// `weights` is that table of fsx's configuration.
fn check_fsx(start_mounts: fn() -> Option<MountedCluster>, weights: &str) {
    let script = format!(
        r#"echo 'weights = {{ {weights} }}' > "$LOCAL/fsx.toml"
        for seed in $(seq 10); do echo "-N 10000 -S $seed $FIRST/fsx-$seed"; done |
        xargs -P 10 -L 1 fsx -f "$LOCAL/fsx.toml" -P "$LOCAL""#
    );
    if let Some(stdout) = run_client_on(start_mounts, "command -v fsx", &script) {
        assert_eq!(stdout.matches("A-OK").count(), 10, "{stdout}");
    }
}

#[test]
fn fsx_passes_100000_operations() {
    check_fsx(MountedCluster::start, "mapread = 0, mapwrite = 0");
}

#[test]
fn fsx_passes_100000_operations_with_mappings() {
    check_fsx(MountedCluster::start_for_mappings, "");
}

#[test]
fn fsx_passes_with_punches_and_allocations() {
    let script = r#"echo 'weights = { punch_hole = 10, posix_fallocate = 5 }' > "$LOCAL/fsx.toml"
        seq 4 | xargs -P 4 -I{} fsx -f "$LOCAL/fsx.toml" -P "$LOCAL" -N 2000 -S {} "$FIRST/fsx-{}""#;
    if let Some(stdout) =
        run_client_on(MountedCluster::start_for_mappings, "command -v fsx", script)
    {
        assert_eq!(stdout.matches("A-OK").count(), 4, "{stdout}");
    }
}

#[test]
fn stress_ng_verifies_directories_renames_and_links() {
    let script = r#"stress-ng --temp-path "$FIRST" --verify --timeout 5 --metrics-brief \
        --dir 1 --dir-dirs 256 --rename 2 --link 1 --symlink 1 --dentry 1 --dentries 256 2>&1"#;
    if let Some(stdout) = run_client("command -v stress-ng", script) {
        assert!(stdout.contains(" successful run") && !stdout.contains("fail:"), "{stdout}");
    }
}

#[test]
fn tar_and_cp_reproduce_a_tree() {
    let script = r#"
        mkdir unpacked; tar -C "$LOCAL/tree" -cS . | tar -C unpacked -xp
        compare_trees "$LOCAL/tree" "$SECOND/unpacked"
        mkdir "$LOCAL/again"; tar -C "$SECOND/unpacked" -c . | tar -C "$LOCAL/again" -xp
        compare_trees "$LOCAL/tree" "$LOCAL/again"
        cp -al unpacked linked
        compare_trees "$SECOND/unpacked" "$SECOND/linked"
        test "$(stat -c %h "$SECOND/linked/random")" = 2
        rm -rf "$SECOND/unpacked"
        compare_trees "$LOCAL/tree" linked"#;
    run_client("command -v tar", &format!("{CREATE_TREE}{script}"));
}

#[test]
fn rsync_copies_and_updates_a_tree() {
    let script = r#"
        rsync -aH "$LOCAL/tree/" copy
        compare_trees "$LOCAL/tree" "$SECOND/copy"
        test -z "$(rsync -aHci "$LOCAL/tree/" "$SECOND/copy")"
        rm -r "$LOCAL/tree/varve-proto"; echo changed >> "$LOCAL/tree/sparse"
        rsync -aH --delete --no-whole-file "$LOCAL/tree/" "$SECOND/copy"
        compare_trees "$LOCAL/tree" copy"#;
    run_client("command -v rsync", &format!("{CREATE_TREE}{script}"));
}

#[test]
fn git_clones_and_checks_a_repository() {
    let script = r#"
        unset "${!GIT_@}"
        export GIT_CONFIG_GLOBAL="$LOCAL/gitconfig"
        git config --global user.name Test; git config --global user.email test@example.org
        git -C "$LOCAL/tree" init -q; git -C "$LOCAL/tree" add .
        git -C "$LOCAL/tree" commit -qm 'Add the tree'
        git clone -q --no-local "$LOCAL/tree" clone
        cd "$SECOND/clone"
        git fsck --full --strict
        test -z "$(git status --porcelain)"
        git mv varve-proto moved; git commit -qm 'Move a directory'; git gc -q --prune=now
        git clone -q "$FIRST/clone" "$FIRST/linked-clone"
        git -C "$SECOND/linked-clone" fsck --full --strict
        diff -r --no-dereference "$LOCAL/tree/varve-proto" "$SECOND/linked-clone/moved""#;
    run_client("command -v git", &format!("{CREATE_TREE}{script}"));
}

#[test]
fn cdo_and_nco_process_netcdf4_files() {
    // Each step reads the previous one's file through the other mount, under HDF5's flock.
    let script = r#"
        run_pipeline() {
            cdo -s -f nc4 -z zip -settaxis,2000-01-01,00:00:00,1day -duplicate,12 -topo "$1/a.nc"
            ncks -O -d lat,0.,30. "$2/a.nc" "$2/b.nc"
            ncatted -a comment,global,c,c,edited "$1/b.nc"
            ncrcat -O "$2/b.nc" "$1/b.nc" "$2/c.nc"
            cdo -s timmean "$1/c.nc" "$1/mean.nc"
        }
        run_pipeline "$FIRST" "$SECOND"
        run_pipeline "$LOCAL" "$LOCAL"
        for name in a c mean; do cdo -s diffn "$LOCAL/$name.nc" "$SECOND/$name.nc"; done
        cdo -s ntime c.nc"#;
    if let Some(stdout) = run_client("command -v cdo && command -v ncks", script) {
        assert_eq!(stdout.trim(), "24");
    }
}

#[test]
fn xarray_writes_and_rereads_zarr_and_netcdf() {
    let script = r#"python - <<'END'
import os, numpy, xarray
first, second = os.environ["FIRST"], os.environ["SECOND"]
values = numpy.random.default_rng(1).random((24, 90, 180))
dataset = xarray.Dataset({"temperature": (("time", "lat", "lon"), values)})
encoding = {"temperature": {"chunks": (1, 30, 60)}}
dataset.isel(time=slice(12)).to_zarr(f"{first}/a.zarr", encoding=encoding)
dataset.isel(time=slice(12, 24)).to_zarr(f"{second}/a.zarr", append_dim="time")
xarray.open_zarr(f"{first}/a.zarr").to_netcdf(f"{first}/a.nc")
assert xarray.open_dataset(f"{second}/a.nc").equals(dataset)
END"#;
    run_client("python -c 'import netCDF4, xarray, zarr'", script);
}
