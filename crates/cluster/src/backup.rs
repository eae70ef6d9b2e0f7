//! The cluster file's `[backup]` table, which has each shard archive itself.
//!
//! ```toml
//! [backup]
//! to = "s3://bucket/jobs"
//! credentials = "s3.env"
//! ```

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use serde::Deserialize;

use crate::Config;
use crate::validate::Mistake;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Backup {
    /// Nothing is archived without it.
    pub to: Option<StoreUrl>,
    /// An S3 store other than Amazon's.
    pub endpoint: Option<Endpoint>,
    /// Without it, the keys come from the environment.
    pub credentials: Option<StoreCredentials>,
    /// The region whose replicas write while they can. By default it is that of each shard's first node.
    pub region: Option<String>,
    #[serde(with = "humantime_serde")]
    pub every: Duration,
    #[serde(with = "humantime_serde")]
    pub full_every: Duration,
    #[serde(with = "humantime_serde")]
    pub keep: Duration,
    #[serde(with = "humantime_serde")]
    pub log_every: Duration,
    #[serde(with = "humantime_serde")]
    pub keep_log: Duration,
}

impl Default for Backup {
    fn default() -> Self {
        Backup {
            to: None,
            endpoint: None,
            credentials: None,
            region: None,
            every: Duration::from_hours(1),
            full_every: Duration::from_hours(24),
            keep: Duration::from_hours(7 * 24),
            log_every: Duration::from_secs(10),
            keep_log: Duration::from_hours(24),
        }
    }
}

impl Backup {
    /// `to` in its one spelling, or else the empty string.
    pub fn address(&self) -> String {
        self.to.as_ref().map(ToString::to_string).unwrap_or_default()
    }

    /// Makes a relative path start at the cluster file's folder.
    pub(crate) fn anchor(&mut self, folder: &Path) {
        if let Some(StoreCredentials::File(path)) = &mut self.credentials {
            *path = folder.join(&path);
        }
    }
}

/// Where an archive is. Its path is taken as written, with no percent-decoding.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum StoreUrl {
    Folder(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl FromStr for StoreUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<StoreUrl, String> {
        let (scheme, rest) = text.trim().split_once("://").unwrap_or_default();
        let (first, path) = rest.split_once('/').unwrap_or((rest, ""));
        let steps = Vec::from_iter(path.split('/').filter(|it| !it.is_empty()));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        match &scheme.to_ascii_lowercase()[..] {
            "file" | "s3" if steps.iter().any(|it| [".", ".."].contains(it)) => {
                Err("write the archive's path without `.` or `..`".into())
            }
            "file" if ["", "localhost"].contains(&first) && !steps.is_empty() => {
                Ok(StoreUrl::Folder(format!("/{}", steps.join("/")).into()))
            }
            "file" => Err("give a folder's whole path, with three slashes, as in \
                           \"file:///mnt/backups\""
                .into()),
            "s3" if !first.is_empty() && first.bytes().all(is_plain) && !path.contains('?') => {
                Ok(StoreUrl::S3 { bucket: first.into(), prefix: steps.join("/") })
            }
            "s3" => Err("give only a bucket and a path, as in \"s3://bucket/jobs\". The store's \
                         address goes in `endpoint`, and its keys in `credentials`"
                .into()),
            _ => Err("an archive's address looks like \"s3://bucket/jobs\" or \
                      \"file:///mnt/backups\""
                .into()),
        }
    }
}

impl TryFrom<String> for StoreUrl {
    type Error = String;

    fn try_from(text: String) -> Result<StoreUrl, String> {
        text.parse()
    }
}

impl fmt::Display for StoreUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            StoreUrl::Folder(path) => write!(formatter, "file://{}", path.display()),
            StoreUrl::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Endpoint(String);

impl Endpoint {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Endpoint, String> {
        let text = text.trim().trim_end_matches('/');
        let rest = text.strip_prefix("https://").or(text.strip_prefix("http://"));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:[]/".contains(&byte);
        match rest {
            Some(rest) if !rest.starts_with([':', '/']) && rest.bytes().all(is_plain) => {
                Ok(Endpoint(text.into()))
            }
            _ => Err("an endpoint begins with https:// or http://, as in \
                      \"https://store.example.com:9000\""
                .into()),
        }
    }
}

impl TryFrom<String> for Endpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Endpoint, String> {
        text.parse()
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "String")]
pub enum StoreCredentials {
    File(PathBuf),
    /// The role of the machine or pod. Nothing else makes a node ask a metadata service.
    Instance,
}

impl From<String> for StoreCredentials {
    fn from(text: String) -> StoreCredentials {
        if text == "instance" { Self::Instance } else { Self::File(text.into()) }
    }
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    let backup = &config.backup;
    let mistake = |key, message: &str| Err(Mistake::new(&["backup", key], message));
    for (key, span, least_ms) in [
        ("every", backup.every, 1000),
        ("full_every", backup.full_every, 1000),
        ("keep", backup.keep, 1000),
        ("log_every", backup.log_every, 100),
    ] {
        if span.as_millis() < least_ms || span.as_secs() > u32::MAX.into() {
            return mistake(key, &format!("`{key}` must be from {least_ms}ms to 100 years"));
        }
    }
    let regions = config.regions();
    let is_path = |it: &Path| !it.as_os_str().is_empty() && !it.to_string_lossy().contains('=');
    match backup {
        Backup { to: None, .. } if *backup != Backup::default() => mistake(
            "to",
            "[backup] needs `to`, such as \"s3://bucket/jobs\" or \"file:///mnt/backups\"",
        ),
        Backup { to: Some(StoreUrl::Folder(_)), endpoint: Some(_), .. } => {
            mistake("endpoint", "only an s3:// archive has an `endpoint`")
        }
        Backup { to: Some(StoreUrl::Folder(_)), credentials: Some(_), .. } => {
            mistake("credentials", "only an s3:// archive has `credentials`")
        }
        Backup { credentials: Some(StoreCredentials::File(path)), .. } if !is_path(path) => {
            mistake("credentials", "name the file that has the store's keys, or write \"instance\"")
        }
        Backup { region: Some(region), .. } if !regions.contains(&region.as_str()) => {
            let message = format!(
                "`region` says whose replicas write the archive, and must be one of {}. The \
                 bucket's own region is AWS_REGION, in the `credentials` file",
                regions.join(", ")
            );
            mistake("region", &message)
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(lines: &str) -> Result<Backup, String> {
        let node = "[[node]]\nname = 'a'\nregion = 'eu'\nclient = '127.0.0.1:1'\n\
                    peer = '127.0.0.1:2'\ndata = 'a'\nshards = [0]";
        let config = Config::parse(&format!("cluster = 'c'\n[backup]\n{lines}\n{node}"));
        config.map(|it| it.backup).map_err(|error| error.to_string())
    }

    #[test]
    fn an_address_has_one_spelling() {
        for (typed, kept) in [
            ("S3://bucket//jobs/ ", "s3://bucket/jobs"),
            ("s3://bucket", "s3://bucket/"),
            ("file://localhost/mnt/my backups/", "file:///mnt/my backups"),
        ] {
            assert_eq!(parse(&format!("to = '{typed}'")).unwrap().to.unwrap().to_string(), kept);
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (lines, advice) in [
            ("to = '/mnt/backups'", "file:///mnt"),
            ("to = 'file://backups/jobs'", "three slashes"),
            ("to = 'gs://bucket'", "s3://bucket"),
            ("to = 's3://key:secret@bucket'", "`credentials`"),
            ("to = 's3://'", "a bucket"),
            ("endpoint = 'minio:9000'\nto = 's3://b'", "https://"),
            ("endpoint = 'http://minio'\nto = 'file:///b'", "only an s3"),
            ("credentials = 'AWS_ACCESS_KEY_ID=a'\nto = 's3://b'", "name the file"),
            ("region = 'us-east-1'\nto = 's3://b'", "one of eu"),
            ("every = '0s'\nto = 's3://b'", "`every` must be"),
            ("keep = 7\nto = 's3://b'", "duration"),
            ("evry = '1h'", "unknown field"),
        ] {
            let why = parse(lines).unwrap_err();
            assert!(why.contains("line 3") && why.contains(advice), "{why}");
            assert!(!why.contains("secret"), "{why}");
        }
        assert!(parse("every = '5m'").unwrap_err().contains("needs `to`"));
    }
}
