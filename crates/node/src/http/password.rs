//! The HTTP port's password, as Basic authentication.
//!
//! It is a secret of its own, and no user's password. The port has no TLS, so whoever could overhear
//! it must gain nothing but the reports that they overhear anyway. And the nodes need it in the clear,
//! to ask each other.

use std::fs;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use cluster::Config;
use hyper::header::HeaderValue;
use sha2::{Digest, Sha256};

/// Guesses are not slowed down, so the password must be too long to guess.
const LENGTH_MIN: usize = 16;

/// It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone)]
pub struct HttpPassword(String);

impl HttpPassword {
    pub fn load(config: &Config) -> Result<Option<HttpPassword>> {
        let Some(path) = &config.security.http_password_file else { return Ok(None) };
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read the HTTP password in {}", path.display()))?;
        let text = text.trim_start_matches('\u{feff}');
        ensure!(
            text.trim().len() >= LENGTH_MIN,
            "the HTTP password in {} needs at least {LENGTH_MIN} characters",
            path.display()
        );
        Ok(Some(HttpPassword(text.trim().into())))
    }

    /// For a request's `Authorization` header.
    pub(super) fn header(&self) -> String {
        format!("Basic {}", BASE64_STANDARD.encode(format!("waybill:{}", self.0)))
    }

    /// Whether that header has this password, under any user name.
    pub(super) fn admits(&self, header: &HeaderValue) -> bool {
        // Digests are compared, so that the time taken says nothing about the password.
        offered(header).is_some_and(|it| Sha256::digest(it) == Sha256::digest(&self.0))
    }
}

fn offered(header: &HeaderValue) -> Option<String> {
    let (scheme, encoded) = header.to_str().ok()?.split_once(' ')?;
    let pair = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    scheme.eq_ignore_ascii_case("basic").then_some(pair.split_once(':')?.1.into())
}
