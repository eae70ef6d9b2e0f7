//! An S3 store's keys, from a file or the environment. No error quotes either.

use std::collections::BTreeMap;
use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::AmazonS3Builder;

pub struct Keys {
    /// By name, in capitals and without `AWS_`.
    values: BTreeMap<String, String>,
    /// Says where a missing one should be.
    advice: String,
}

impl Keys {
    pub fn of_environment() -> Keys {
        let pairs = env::vars_os().filter_map(|(name, value)| {
            Some((name.to_str()?.strip_prefix("AWS_")?.into(), value.to_str()?.trim().into()))
        });
        let advice = "the environment. Put it there, or give `credentials`: a file with the store's \
                      keys, or \"instance\" for the machine's role";
        Keys { values: pairs.collect(), advice: advice.into() }
    }

    pub fn read(path: &Path) -> Result<Keys> {
        let advice = format!("the credentials file {}", path.display());
        let values = fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text));
        Ok(Keys { values: values.with_context(|| format!("cannot read {advice}"))?, advice })
    }

    pub fn builder(&self) -> Result<AmazonS3Builder> {
        let find = |names: &[&str]| {
            let value =
                names.iter().filter_map(|it| self.values.get(*it)).find(|it| !it.is_empty());
            ensure!(
                value.is_none_or(|it| it.bytes().all(|byte| matches!(byte, b' '..=b'~'))),
                "AWS_{} has a character that is not plain ASCII, in {}",
                names[0],
                self.advice
            );
            Ok(value)
        };
        let need = |names: &[&str]| {
            find(names)?.with_context(|| format!("there is no AWS_{} in {}", names[0], self.advice))
        };
        let builder = AmazonS3Builder::new()
            .with_access_key_id(need(&["ACCESS_KEY_ID", "ACCESS_KEY"])?)
            .with_secret_access_key(need(&["SECRET_ACCESS_KEY", "SECRET_KEY"])?);
        let token = find(&["SESSION_TOKEN"])?.into_iter();
        let region = find(&["REGION", "DEFAULT_REGION"])?.into_iter();
        let endpoint = find(&["ENDPOINT_URL_S3", "ENDPOINT_URL", "ENDPOINT"])?.into_iter();
        let builder = token.fold(builder, AmazonS3Builder::with_token);
        let builder = region.fold(builder, AmazonS3Builder::with_region);
        Ok(endpoint.fold(builder, AmazonS3Builder::with_endpoint))
    }
}

/// Reads a file for a shell, systemd or Docker, or one like `~/.aws/credentials`. Of several profiles it takes `default`.
fn parse(text: &str) -> Result<BTreeMap<String, String>> {
    let (mut profiles, mut profile) = (BTreeMap::<_, BTreeMap<_, _>>::new(), "default");
    for (index, line) in text.trim_start_matches('\u{feff}').lines().map(str::trim).enumerate() {
        if line.is_empty() || line.starts_with(['#', ';']) {
            continue;
        } else if let Some(name) = line.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            profile = name.trim();
            continue;
        }
        let Some((name, value)) = line.strip_prefix("export ").unwrap_or(line).split_once('=')
        else {
            bail!("line {} should look like AWS_ACCESS_KEY_ID=...", index + 1)
        };
        let value = value.trim();
        let value = match value.chars().next() {
            Some(quote @ ('"' | '\'')) => value[1..].split_once(quote).map(|it| it.0),
            _ => value.split(" #").next().map(str::trim),
        };
        let value = value.with_context(|| format!("line {} lacks a closing quote", index + 1))?;
        let name = name.trim().to_ascii_uppercase();
        let name = name.strip_prefix("AWS_").unwrap_or(&name).to_owned();
        profiles.entry(profile).or_default().insert(name, value.to_owned());
    }
    match profiles.remove("default") {
        Some(values) => Ok(values),
        None if profiles.len() > 1 => bail!("it has several profiles, and none is [default]"),
        None => Ok(profiles.into_values().next().unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use object_store::aws::AmazonS3ConfigKey::{AccessKeyId, SecretAccessKey};

    use super::*;

    fn read(text: &str) -> Result<[Option<String>; 2], String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        let builder = Keys::read(file.path()).and_then(|it| it.builder());
        let builder = builder.map_err(|why| format!("{why:#}"))?;
        Ok([AccessKeyId, SecretAccessKey].map(|key| builder.get_config_value(&key)))
    }

    #[test]
    fn keys_are_read_as_other_tools_write_them() {
        for text in [
            "AWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY=se/cr#et==",
            "\u{feff}# Backups\r\nexport AWS_ACCESS_KEY_ID=\"id\"\r\n\r\nexport AWS_SECRET_ACCESS_KEY='se/cr#et==' # new\r\n",
            "[other]\naws_access_key_id = no\n[default]\naws_access_key_id = id\naws_secret_access_key = se/cr#et==\n",
            "[store]\ntype = s3\naccess_key_id = id # ours\nsecret_access_key = se/cr#et==\n",
        ] {
            assert_eq!(read(text), Ok([Some("id".into()), Some("se/cr#et==".into())]), "{text}");
        }
    }

    #[test]
    fn a_file_without_both_keys_is_refused_and_not_quoted() {
        for (text, advice) in [
            ("", "no AWS_ACCESS_KEY_ID"),
            ("AWS_ACCESS_KEY_ID=hidden\nAWS_SECRET_ACCESS_KEY=", "no AWS_SECRET_ACCESS_KEY"),
            ("id:hidden", "line 1 should look like"),
            ("\nAWS_ACCESS_KEY_ID=\"hidden", "line 2 lacks a closing quote"),
            ("AWS_ACCESS_KEY_ID=“hidden”", "not plain ASCII"),
            ("[a]\nkey=hidden\n[b]\nkey=hidden", "several profiles"),
        ] {
            let why = read(text).unwrap_err();
            assert!(why.contains(advice) && !why.contains("hidden"), "{why}");
        }
    }
}
