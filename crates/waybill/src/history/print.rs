//! Removed items, as a table or as JSON.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use anstream::println;
use base64::prelude::{BASE64_STANDARD, Engine};
use host::history::Removal;
use serde_json::{Value, json};
use timestamp::Time;

pub fn date(date: Time) -> String {
    date_of_millis(date.nanos() / 1_000_000)
}

fn date_of_millis(unix_ms: u64) -> String {
    let date = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
    humantime::format_rfc3339_millis(date).to_string()
}

/// A longer cell shifts only its own row.
const PADDED_MAX: usize = 256;

pub fn table(removals: &[&Removal], settled: &HashSet<u64>) {
    let heading = ["id", "removed at", "through", "by", "db", "from", "item"].map(String::from);
    let rows = removals.iter().map(|removal| row(removal, settled));
    let rows = Vec::from_iter([heading].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; 6] =
        std::array::from_fn(|column| width(column).unwrap_or(0).min(PADDED_MAX));
    for [cells @ .., item] in &rows {
        let padded = cells.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        println!("{}{item}", padded.collect::<String>());
    }
}

fn row(removal: &Removal, settled: &HashSet<u64>) -> [String; 7] {
    let Removal { id, node, request, command, database, .. } = removal;
    let by = match request.as_str() {
        "command" => command.clone(),
        request => format!("{command} in a {request}"),
    };
    let mut item = match (removal.value(), removal.unlisted) {
        (Some(item), _) => printable(item),
        (None, Some(count)) => format!("({count} more items, too many to list)"),
        (None, None) => "(every key of the database)".into(),
    };
    if let Some(target) = &removal.moved_to {
        item += &format!("  (moved to {})", printable(target));
    }
    if settled.contains(&removal.id) {
        item += "  (put back or dismissed)";
    }
    let (date, key) = (date_of_millis(removal.unix_ms), printable(&removal.key));
    [format!("{id:016x}"), date, node.clone(), by, database.to_string(), key, item]
}

/// Escapes what a terminal would act on, and bytes that are no text.
fn printable(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character.is_control() {
                true => text.extend(character.escape_default()),
                false => text.push(character),
            }
        }
        text += &chunk.invalid().escape_ascii().to_string();
    }
    text
}

pub fn json_lines(removals: &[&Removal], settled: &HashSet<u64>) {
    for some in removals.chunks(1000) {
        let lines = some.iter().map(|removal| json(removal, settled).to_string());
        println!("{}", Vec::from_iter(lines).join("\n"));
    }
}

pub fn json(removal: &Removal, settled: &HashSet<u64>) -> Value {
    let text = String::from_utf8_lossy;
    let mut object = json!({
        "id": format!("{:016x}", removal.id),
        "time": date_of_millis(removal.unix_ms),
        "ms": removal.unix_ms,
        "node": removal.node,
        "request": removal.request,
        "command": removal.command,
        "db": removal.database,
        "key": text(&removal.key),
        "item": removal.value().map(text),
        "moved_to": removal.moved_to.as_deref().map(text),
        "settled": settled.contains(&removal.id),
    });
    if let Some(binary) = removal.value().filter(|item| str::from_utf8(item).is_err()) {
        object["item_base64"] = BASE64_STANDARD.encode(binary).into();
    } else if let Some(command) = removal.put_back() {
        object["put_back"] = command.iter().map(|word| String::from_utf8_lossy(word)).collect();
    }
    if let Some(count) = removal.unlisted {
        object["unlisted"] = count.into();
    }
    object
}
