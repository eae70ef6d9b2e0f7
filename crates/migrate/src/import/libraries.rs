//! Copies the libraries of functions.

use std::collections::BTreeMap;

use bytes::Bytes;
use resp::Reply;

use super::Mode;
use super::connection::{Connection, Result, array, bulk, text, unexpected};

/// Each library's text, by its name.
pub type Libraries = BTreeMap<String, Bytes>;

/// A server's libraries, or its refusal.
pub fn list(server: &mut Connection) -> Result<std::result::Result<Libraries, String>> {
    let listed = match server.ask(&[b"FUNCTION", b"LIST", b"WITHCODE"])? {
        Ok(listed) => array(listed)?,
        Err(refusal) => return Ok(Err(refusal.to_string())),
    };
    let libraries = listed.into_iter().map(|library| {
        let fields = array(library.clone())?;
        let field = |name: &str| {
            let found = fields.as_chunks().0.iter().find(|[it, _]| *it == Reply::bulk(name));
            found.map(|[_, value]| value.clone()).ok_or_else(|| unexpected(&library))
        };
        Ok((text(field("library_name")?)?, bulk(field("library_code")?)?))
    });
    libraries.collect::<Result<_>>().map(Ok)
}

/// Returns a line for each library that the target does not end up with.
pub fn copy(libraries: &Libraries, target: &mut Connection, mode: Mode) -> Result<Vec<String>> {
    let (present, mut left_out) = (list(target)?.unwrap_or_default(), Vec::new());
    for (name, code) in libraries.iter().filter(|(name, code)| present.get(*name) != Some(code)) {
        let reason = match (mode, present.contains_key(name)) {
            (Mode::Add | Mode::Verify, true) => Some("Waybill has another text for it".into()),
            (Mode::Verify, false) => Some("Waybill lacks it".into()),
            _ => target.ask(&[b"FUNCTION", b"LOAD", b"REPLACE", code])?.err(),
        };
        left_out.extend(reason.map(|reason| format!("the function library {name}: {reason}")));
    }
    Ok(left_out)
}
