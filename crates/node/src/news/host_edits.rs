//! Finds the edits of a host's own cluster file that an `apply` would undo.

use std::collections::{BTreeMap, BTreeSet};

use toml::{Table, Value};

/// These are each host's own, or are written by `apply`.
const UNCOMPARED: [&str; 6] =
    ["revision", "edition", "founding_shards", "data", "certificates", "http_password_file"];

/// Each value by its dotted name. In a list, each item is also its own key.
type Settings = BTreeMap<(String, Option<String>), String>;

/// The settings in which the host's `own` file differs from the edition that it is a copy of, and the `new` file does not.
/// That edition must be the `applied` file or the new one.
pub fn undone(own: &str, applied: Option<&str>, new: &str) -> Vec<String> {
    if Some(own) == applied {
        return Vec::new();
    }
    let [own, applied, new] =
        [own, applied.unwrap_or_default(), new].map(|it| it.parse::<Table>().unwrap_or_default());
    let is_base =
        |it: &&Table| it.contains_key("edition") && it.get("edition") == own.get("edition");
    let Some(base) = [&new, &applied].into_iter().find(is_base) else { return Vec::new() };
    undone_since(&own, base, &new, false)
}

/// The same before a cluster's first edition, where the file that most hosts began with is the `base`.
///
/// If most hosts have that `own` file, and the new one has any of its edits, it may remove a user that they have added.
/// Taking access away is safe even if it is not meant.
pub fn undone_by_first(own: &str, is_on_most_hosts: bool, base: &str, new: &str) -> Vec<String> {
    let [own, base, new] = [own, base, new].map(|it| it.parse::<Table>().unwrap_or_default());
    let revision = |it: &Table| it.get("revision").and_then(Value::as_integer);
    if revision(&own) < revision(&base) {
        return Vec::new();
    }
    undone_since(&own, &base, &new, is_on_most_hosts)
}

/// The edited settings that the `new` file puts back. See [`undone_by_first`] for one that `may_be_copy` of `own`.
fn undone_since(own: &Table, base: &Table, new: &Table, may_be_copy: bool) -> Vec<String> {
    let [own, base, new] = [own, base, new].map(|table| {
        let mut settings = Settings::new();
        add_table("", table, &mut settings);
        settings
    });
    let edited = own.keys().chain(base.keys()).filter(|it| own.get(it) != base.get(it));
    let is_copy = may_be_copy && edited.clone().any(|it| new.get(it) == own.get(it));
    let undone = edited.filter(|it| new.get(it) == base.get(it));
    let unmeant =
        undone.filter(|it| !is_copy || !it.0.starts_with("user.") || base.contains_key(it));
    BTreeSet::from_iter(unmeant.map(|(name, _)| name.clone())).into_iter().collect()
}

fn add_table(prefix: &str, table: &Table, settings: &mut Settings) {
    for (key, value) in table.iter().filter(|(key, _)| !UNCOMPARED.contains(&key.as_str())) {
        let name = format!("{prefix}{key}");
        match value {
            Value::Table(inner) => add_table(&format!("{name}."), inner, settings),
            Value::Array(items) => add_list(&name, items, settings),
            _ => _ = settings.insert((name, None), value.to_string()),
        }
    }
}

fn add_list(name: &str, items: &[Value], settings: &mut Settings) {
    for (position, item) in items.iter().enumerate() {
        if let Value::Table(inner) = item {
            let label = item.get("name").and_then(Value::as_str);
            let label = label.map_or_else(|| position.to_string(), String::from);
            add_table(&format!("{name}.{label}."), inner, settings);
        } else {
            settings.insert((name.into(), Some(item.to_string())), String::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_file_that_has_one_edit_still_undoes_the_others() {
        let file = |a, b, users| format!("a = {a}\nb = {b}\nuser = [{users}]");
        let app = "{ name = 'app' }";
        let undone_by =
            |new: String| undone_by_first(&file(2, 2, ""), true, &file(1, 1, app), &new);
        assert_eq!(undone_by(file(3, 1, app)), ["b", "user.app.name"]);
        assert_eq!(undone_by(file(2, 1, app)), ["b", "user.app.name"]);
    }

    #[test]
    fn only_what_a_new_file_puts_back_is_undone() {
        let file = |edition, banned, limit, users| {
            format!(
                "edition = '{edition}'\nsecurity.banned = [{banned}]\nlimits.max_clients = {limit}\nuser = [{users}]"
            )
        };
        let (both, one) = ("{ name = 'app' }, { name = 'admin' }", "{ name = 'admin' }");
        let (applied, own) = (file("a", "", 1, both), file("a", "'x'", 2, one));
        let undone_by = |new: String| undone(&own, Some(&applied), &new);
        assert_eq!(undone_by(file("b", "'y'", 3, both)), ["security.banned", "user.app.name"]);
        assert_eq!(undone_by(file("b", "'y', 'x'", 1, one)), ["limits.max_clients"]);
    }
}
