//! Tells which items are the same job. A scheduler may change a job on its way, so the route says what stays.

use std::borrow::Cow;
use std::collections::BTreeMap;

use cluster::{Database, JobRoute};
use regex::bytes::Regex;
use serde::Deserialize;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::query::Trail;

/// The fields in which queue libraries give each job an id of its own. A plain `id` is as often that of its subject.
const OWN_IDS: [&str; 6] = ["jid", "job_id", "jobId", "task_id", "uuid", "headers.id"];

pub(super) enum Identity {
    WholeItem,
    Field(String),
    Pattern(Regex),
}

/// A JSON string that is copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Identity {
    pub fn of(route: &JobRoute) -> Result<Identity, String> {
        let pattern = route.id_regex().map_err(|error| error.to_string())?.map(Identity::Pattern);
        Ok(pattern.or(route.id.clone().map(Identity::Field)).unwrap_or(Identity::WholeItem))
    }

    /// An item that lacks the id stands for itself, since some queues hold nothing but ids.
    pub fn trail(&self, database: Database, item: &[u8]) -> Trail {
        let (id, database) = (self.id_in(item), u32::from(database.number()));
        let job = xxh3_64_with_seed(id.as_deref().unwrap_or(item), database.into());
        Trail { job, database, lacks_id: id.is_none(), ..Trail::default() }
    }

    /// Whether another job could pass for this one.
    pub fn may_have_twin(&self, item: &[u8]) -> bool {
        matches!(self, Identity::WholeItem)
            && OWN_IDS.iter().all(|it| nested_field(item, it).is_none())
    }

    fn id_in<'a>(&self, item: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        match self {
            Identity::WholeItem => Some(item.into()),
            Identity::Pattern(pattern) => {
                let groups = pattern.captures(item)?;
                Some(groups.get(1).or(groups.get(0)).filter(|it| !it.is_empty())?.as_bytes().into())
            }
            Identity::Field(path) => {
                let value = nested_field(item, path)?;
                Some(match serde_json::from_slice(value) {
                    Ok(Text(Cow::Borrowed(text))) => text.as_bytes().into(),
                    Ok(Text(Cow::Owned(text))) => text.into_bytes().into(),
                    Err(_) => value.into(),
                })
            }
        }
    }
}

fn nested_field<'a>(object: &'a [u8], path: &str) -> Option<&'a [u8]> {
    path.split('.').try_fold(object, field).filter(|it| *it != b"null")
}

fn field<'a>(object: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let fields: BTreeMap<Text, &RawValue> = serde_json::from_slice(object).ok()?;
    fields.into_iter().find(|(key, _)| key.0 == name).map(|(_, value)| value.get().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_found_however_the_job_is_written() {
        let id_in = |identity: &Identity, item: &[u8]| {
            identity.id_in(item).map(|id| String::from_utf8_lossy(&id).into_owned())
        };
        let jid = Identity::Field("jid".into());
        for item in
            [r#"{"args":[{"jid":"x"}],"jid":"17"}"#, r#"{ "jid": 17 }"#, r#"{"jid":"1\u0037"}"#]
        {
            assert_eq!(id_in(&jid, item.as_bytes()).as_deref(), Some("17"), "{item}");
        }
        for item in [r#"{"args":{"jid":"17"}}"#, r#"{"jid":null}"#, "17", "{"] {
            assert_eq!(id_in(&jid, item.as_bytes()), None, "{item}");
        }
        let nested = Identity::Field("headers.id".into());
        assert_eq!(id_in(&nested, br#"{"id":1,"headers":{"id":"17"}}"#).as_deref(), Some("17"));
        let route = JobRoute { id_pattern: Some(r"\x8c.(\d+)".into()), ..JobRoute::default() };
        let pattern = Identity::of(&route).unwrap();
        assert_eq!(id_in(&pattern, b"9\x8c\n17\x94").as_deref(), Some("17"));
        // All jobs would otherwise be the same one.
        assert_eq!(id_in(&Identity::Pattern(Regex::new("[0-9]*").unwrap()), b"job 17"), None);
    }
}
