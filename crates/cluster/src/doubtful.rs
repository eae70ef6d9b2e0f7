//! Values that are valid, but are unlikely to do what their author meant.
//!
//! A file that has one is refused only when that value is new. A node must still start on the file that it has.

use toml::de::{DeTable, DeValue};

use crate::{Backup, Config};

#[derive(Clone, Debug, PartialEq)]
pub struct Doubtful {
    /// Such as `backup.keep`. It has no number of a table, since tables come and go.
    pub setting: String,
    /// This may name keys, so it is in no report.
    value: String,
    pub why: &'static str,
}

impl Config {
    /// Refuses the first doubtful value that the file `before` this one lacks.
    pub fn check_new_values(&self, before: Option<&Config>) -> Result<(), String> {
        let is_new = |it: &&Doubtful| before.is_none_or(|before| !before.doubtful.contains(it));
        match self.doubtful.iter().find(is_new) {
            Some(Doubtful { setting, value, why }) => Err(format!("`{setting}` is {value}. {why}")),
            None => Ok(()),
        }
    }
}

pub(crate) fn find(text: &str, config: &Config) -> Vec<Doubtful> {
    let mut found = Vec::new();
    if let Ok(file) = DeTable::parse(text) {
        for (name, value) in file.get_ref() {
            find_months(text, name.get_ref(), value, &mut found);
        }
    }
    found.extend(defeated_spans(&config.backup));
    found.extend(idle_patterns(config));
    found
}

/// A capital `M` is a month in a time, and a megabyte in a size.
fn find_months(text: &str, path: &str, value: &toml::Spanned<DeValue>, found: &mut Vec<Doubtful>) {
    let accepts = |other: &str| {
        let mut changed = text.to_owned();
        changed.replace_range(value.span(), other);
        crate::later_settings::parse(&changed).is_ok()
    };
    match value.get_ref() {
        // Only a time can be the first of these and not the second.
        DeValue::String(it) if has_capital_m(it) && accepts("'1 month'") && !accepts("'x'") => {
            let why = "A capital M is a month. Write \"min\" or \"months\"";
            found.push(Doubtful { setting: path.into(), value: format!("{it:?}"), why });
        }
        DeValue::Array(items) => items.iter().for_each(|it| find_months(text, path, it, found)),
        DeValue::Table(table) => {
            for (name, it) in table {
                find_months(text, &format!("{path}.{}", name.get_ref()), it, found);
            }
        }
        _ => {}
    }
}

fn has_capital_m(value: &str) -> bool {
    value.starts_with(|it: char| it.is_ascii_digit() || it == ' ')
        && value.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M")
}

fn defeated_spans(backup: &Backup) -> impl Iterator<Item = Doubtful> {
    let Backup { every, keep, log_every, keep_log, .. } = *backup;
    let log_life = if keep_log.is_zero() { keep } else { keep.min(keep_log) };
    let pairs = [
        ("backup.every", every, keep, "That is longer than `keep`, for which snapshots are kept"),
        (
            "backup.log_every",
            log_every,
            log_life,
            "That is longer than `keep_log` or `keep`, for which the log is kept",
        ),
    ];
    pairs.into_iter().filter(|&(_, interval, life, _)| interval > life).map(
        |(setting, interval, life, why)| {
            let [interval, life] =
                [interval, life].map(humantime_serde::re::humantime::format_duration);
            Doubtful { setting: setting.into(), value: format!("{interval}, against {life}"), why }
        },
    )
}

fn idle_patterns(config: &Config) -> Vec<Doubtful> {
    let mut lists = vec![
        ("cache.keys", config.cache.keys.clone()),
        ("clients.unique_pushes", config.clients.unique_pushes.clone()),
    ];
    for user in &config.users {
        lists.push(("user.keys", user.keys.clone().unwrap_or_default()));
        lists.push(("user.channels", user.channels.clone().unwrap_or_default()));
    }
    for route in config.lost.iter().map(|it| it.route()) {
        lists.extend([("lost.from", route.from), ("lost.into", route.into)]);
    }
    let judge = |setting: &str, pattern: String| {
        let why = doubt_of_pattern(&pattern)?;
        Some(Doubtful { setting: setting.into(), value: format!("{pattern:?}"), why })
    };
    let each = lists.into_iter().flat_map(|(name, it)| it.into_iter().map(move |it| (name, it)));
    each.filter_map(|(setting, pattern)| judge(setting, pattern)).collect()
}

fn doubt_of_pattern(pattern: &str) -> Option<&'static str> {
    // What is escaped or in brackets was meant.
    let (mut plain, mut rest) = (String::new(), pattern.chars());
    while let Some(next) = rest.next() {
        match next {
            '\\' => _ = rest.next(),
            '[' => _ = rest.find(|&it| it == ']'),
            _ => {}
        }
        plain.push(next);
    }
    if plain.contains(',') {
        Some(
            "A comma does not separate patterns. Put each in quotes of its own, or write [,] for a comma in a name",
        )
    } else if plain.trim() != plain {
        Some(
            "A space at either end is part of the pattern. Remove it, or write [ ] for a space in a name",
        )
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(lines: &str) -> Config {
        let node = "[[node]]\nname = '1M'\nregion = 'eu'\ndata = '.'\nshards = [0]\n\
            client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
        Config::parse(&format!("cluster = 'c'\n{lines}\n{node}")).unwrap()
    }

    #[test]
    fn a_value_that_is_ambiguous_or_defeats_another_is_refused_by_name_unless_it_is_stored() {
        let backup = |line: &str| format!("backup = {{ to = 'file:///a', {line} }}");
        for (lines, setting) in [
            (backup("log_every = '1M'"), "backup.log_every"),
            (backup("keep = '6 M 2d'"), "backup.keep"),
            (backup("keep = '6m'"), "backup.every"),
            (backup("log_every = '1h', keep_log = '10m'"), "backup.log_every"),
            ("fleet.replace_after = '5M'".into(), "fleet.replace_after"),
            ("lost = [{ from = 'a', into = 'b', grace = '1M' }]".into(), "lost.grace"),
            ("lost = [{ from = 'schedule,retry', into = 'b' }]".into(), "lost.from"),
            ("clients.unique_pushes = ['{jobs}:ready,queue:*']".into(), "clients.unique_pushes"),
            ("cache.keys = ['page:* ']".into(), "cache.keys"),
        ] {
            let (config, stored) =
                (file(&lines), file(&format!("{lines}\nlimits.max_clients = 9")));
            let refusal = config.check_new_values(Some(&file(""))).unwrap_err();
            assert!(refusal.starts_with(&format!("`{setting}`")), "{refusal}");
            assert_eq!(config.check_new_values(Some(&stored)), Ok(()));
        }
        for lines in [
            backup("keep = '6months', log_every = '1m', keep_log = '0s'"),
            "limits.max_memory = '800M'".into(),
            r"cache.keys = ['a[,]b', 'a\,b', 'a b[ ]', '1M']".into(),
        ] {
            assert_eq!(file(&lines).doubtful, []);
        }
    }
}
