//! The crate's modules are layers, so the safety rules cannot come to depend on a heuristic.

use std::fs;
use std::path::Path;

/// Each module may name only those before it.
const LAYERS: &str =
    "alarm peak config record envelope pieces message status safety liveness transport order";
const SAFETY: &str = "lane peer disk clock pairs commit cut log_only barrier heartbeat last_word tenure seal succession \
    start lost_writes founding invariants";
const LIVENESS: &str = "link_stats patience network view jitter_margin long_ticks tick head_start heartbeat_timer \
    ballots start_delay spare_room fetch_server retention straggler sources large_gaps repair pace \
    reopening failure_detector backlog heartbeat_room partners";

#[test]
fn modules_import_only_downward() {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    assert_layered(&src, "crate::", LAYERS);
    assert_layered(&src.join("safety"), "super::", SAFETY);
    assert_layered(&src.join("liveness"), "super::", LIVENESS);
}

#[test]
fn only_the_order_joins_the_rules_and_the_heuristics() {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (safety, liveness) = (code_of(&src.join("safety")), code_of(&src.join("liveness")));
    assert!(!safety.split(|it: char| !it.is_alphanumeric()).any(|word| word == "Order"));
    assert!(["Order", "mut Core", "impl Core"].iter().all(|it| !liveness.contains(it)));
}

fn assert_layered(folder: &Path, prefix: &str, layers: &str) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let module = path.file_stem().unwrap().to_str().unwrap();
        let mut above = layers.split(' ').skip_while(|&it| it != module);
        assert!(above.next().is_some() || ["lib", "mod"].contains(&module), "list {module} here");
        let code = code_of(&path);
        for higher in above {
            assert!(!code.contains(&format!("{prefix}{higher}::")), "{module} imports {higher}");
        }
    }
}

/// The text of a file, or of all files in a folder, without its comment lines.
fn code_of(path: &Path) -> String {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.map(|entry| code_of(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}
