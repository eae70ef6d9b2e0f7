//! The settings of which a node reads some only as it starts, so that the file's may not be those in force.

use std::collections::BTreeMap;

use cluster::Config;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Each value, by its name in the cluster file, such as `limits.max_memory`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StartSettings(BTreeMap<String, Value>);

impl StartSettings {
    pub fn of(config: &Config) -> StartSettings {
        let tables = [
            ("limits", json!(config.limits)),
            ("storage", json!(config.storage)),
            ("tuning", json!(config.tuning)),
            (
                "links",
                json!({ "transport": config.links.transport, "parity": config.links.parity, "compression": config.links.compression }),
            ),
        ];
        let settings = tables.iter().flat_map(|(table, values)| {
            let values = values.as_object().into_iter().flatten();
            values.map(move |(key, value)| (format!("{table}.{key}"), value.clone()))
        });
        let is_live = |name: &str| ["tuning.commit", "tuning.gateways"].contains(&name);
        StartSettings(settings.filter(|(name, _)| !is_live(name)).collect())
    }

    /// The names of those that differ. One that only one side knows is of another version.
    pub fn changed_in(&self, file: &StartSettings) -> Vec<String> {
        let differs =
            |&(name, value): &(&String, &Value)| file.0.get(name).is_some_and(|it| it != value);
        self.0.iter().filter(differs).map(|(name, _)| name.clone()).collect()
    }

    /// Whether a running node keeps its value of this setting, whatever a later file says.
    pub fn needs_restart(name: &str) -> bool {
        name == "storage.log_size" || name.starts_with("tuning.") || name.starts_with("links.")
    }

    /// What is in force once a running node has taken up `file`.
    pub fn reloaded(&self, file: &StartSettings) -> StartSettings {
        let kept = self.0.iter().filter(|(name, _)| StartSettings::needs_restart(name));
        StartSettings(file.0.iter().chain(kept).map(|it| (it.0.clone(), it.1.clone())).collect())
    }

    /// The keys of `[limits]`, with their values.
    pub fn limits(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().filter_map(|(name, value)| name.strip_prefix("limits.").zip(value.as_u64()))
    }
}
