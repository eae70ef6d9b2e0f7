//! Keeps the tables in `docs/commands.md` equal to what the command tables say.

use std::fmt::Write;
use std::path::Path;

use keyspace::{Access, KeySpec, Scope};
use waybill_gateway::{Description, catalog};

const MARKER: &str = "<!-- The rest is generated: UPDATE_DOCS=1 cargo test reference:: -->\n";

const GROUPS: &[(&str, &str)] = &[
    ("list", "Lists"),
    ("hash", "Hashes"),
    ("set", "Sets"),
    ("sorted-set", "Sorted sets"),
    ("string", "Strings and counters"),
    ("stream", "Streams"),
    ("bitmap", "Bits"),
    ("hyperloglog", "HyperLogLog"),
    ("geo", "Geo"),
    ("generic", "Keys and expiry"),
    ("pubsub", "Publish and subscribe"),
    ("transactions", "Transactions"),
    ("scripting", "Scripts"),
    ("waybill", "Waybill's own"),
    ("connection", "Connection"),
    ("server", "Server"),
    ("cluster", "Redis Cluster"),
];

fn traits(command: &Description) -> String {
    let has_one_key =
        matches!(command.key_spec, KeySpec::Range { first, last, .. } if first as isize == last);
    let has_several_keys = !has_one_key && command.key_spec != KeySpec::None;
    let traits = [
        ("read", command.access == Some(Access::Read)),
        ("write", command.access == Some(Access::Write)),
        ("grows", command.grows),
        ("blocks", command.blocking),
        (
            "several keys",
            command.scope == Scope::Keys && command.access.is_some() && has_several_keys,
        ),
        ("any shards", matches!(command.scope, Scope::EachKey(_))),
        ("all shards", matches!(command.scope, Scope::AllShards(_) | Scope::Cursor)),
    ];
    traits.iter().filter(|it| it.1).map(|it| it.0).collect::<Vec<_>>().join(", ")
}

fn tables() -> String {
    assert!(catalog().all(|command| GROUPS.iter().any(|(group, _)| *group == command.group)));
    let mut text = String::new();
    for &(group, title) in GROUPS {
        write!(text, "\n## {title}\n\n| Command | What it does | |\n|---|---|---|\n").unwrap();
        for command in catalog().filter(|command| command.group == group) {
            let usage = format!("{} {}", command.name.to_uppercase(), command.syntax);
            let usage = usage.trim().replace('|', "\\|");
            writeln!(text, "| `{usage}` | {} | {} |", command.summary, traits(&command)).unwrap();
        }
    }
    text
}

#[test]
fn the_command_reference_is_current() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/commands.md");
    let page = std::fs::read_to_string(&path).unwrap();
    let (prose, _) = page.split_once(MARKER).expect("the page has lost its marker");
    let current = format!("{prose}{MARKER}{}", tables());
    if std::env::var_os("UPDATE_DOCS").is_some() {
        return std::fs::write(&path, current).unwrap();
    }
    assert!(page == current, "docs/commands.md is out of date. {MARKER}");
}
