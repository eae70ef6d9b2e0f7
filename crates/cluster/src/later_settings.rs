//! Lets a node start on a cluster file that has the settings of a later release.
//!
//! Nothing in its name tells a later release's setting from a typo. So the file says for which level it is
//! written. A release of that level or above knows every setting, and refuses all others.

use serde::Deserialize;
use toml::de::{DeTable, DeValue, Deserializer, Error};

use crate::Config;

/// The tables whose settings concern only how one node behaves. To ignore a setting of any other could
/// let a stranger in, or place data elsewhere than the peers do.
const LENIENT_TABLES: [&str; 6] = ["backup", "clients", "limits", "storage", "links", "tuning"];

pub fn parse(text: &str) -> Result<Config, Error> {
    #[derive(Deserialize)]
    struct Heading {
        level: Option<u32>,
    }
    let is_later = toml::from_str::<Heading>(text)?.level > Some(level::Level::OF_THIS_BUILD.0);
    let (mut file, mut ignored) = (DeTable::parse(text)?, Vec::new());
    loop {
        match Config::deserialize(Deserializer::from(file.clone())) {
            Ok(config) if config.least_level > Some(level::Level::OF_THIS_BUILD.0) => {
                return Err(serde::de::Error::custom(
                    "`least_level` is that of a later release; install that one",
                ));
            }
            Ok(config) => return Ok(Config { ignored_settings: ignored, ..config }),
            Err(error) if is_later => {
                ignored.push(remove_unknown(file.get_mut(), &error).ok_or(error)?)
            }
            Err(error) => return Err(error),
        }
    }
}

/// Removes the setting whose name the error points at, and returns that. A wrong value stays an error.
fn remove_unknown(file: &mut DeTable, error: &Error) -> Option<String> {
    LENIENT_TABLES.into_iter().find_map(|name| {
        let DeValue::Table(table) = file.get_mut(name)?.get_mut() else { return None };
        let key = table.keys().find(|key| Some(key.span()) == error.span())?.clone();
        table.remove(&key);
        Some(format!("{name}.{}", key.get_ref()))
    })
}

#[cfg(test)]
mod tests {
    use level::Level;

    use super::*;

    #[test]
    fn only_a_file_of_a_later_level_may_have_unknown_settings_and_only_harmless_ones() {
        let node = "[[node]]\nname = 'a'\nregion = 'eu'\nclient = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n\
            data = 'a'\nshards = [0]";
        let parse = |level: u32, lines: &str| {
            let config = Config::parse(&format!("cluster = 'c'\nlevel = {level}\n{lines}\n{node}"));
            config.map(|it| it.ignored_settings).map_err(|error| error.to_string())
        };
        let (this, later) = (Level::OF_THIS_BUILD.0, Level::OF_THIS_BUILD.0 + 1);
        let new = "limits.novel = 1\nlimits.max_memory = '1 GiB'\n[storage.tier]\nsize = 2";
        assert_eq!(parse(later, new).unwrap(), ["limits.novel", "storage.tier"]);
        assert!(parse(this, new).unwrap_err().contains("line 3: unknown field `novel`"));
        for line in ["security.novel = 1", "novel = 1", "limits.max_memory = 'plenty'"] {
            assert!(parse(later, line).unwrap_err().contains("line 3"), "{line}");
        }
    }
}
