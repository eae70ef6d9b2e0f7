//! Copies the libraries of functions.

use std::collections::BTreeMap;

use bytes::Bytes;
use resp::Reply;

use super::Mode;
use super::connection::{Answer, Connection, Failure, Result, array, bulk, text, unexpected};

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
    let load = |target: &mut _, code| change(target, &[b"FUNCTION", b"LOAD", b"REPLACE", code]);
    let mut refused = Vec::new();
    for (name, code) in libraries.iter().filter(|(name, code)| present.get(*name) != Some(code)) {
        match (mode, present.contains_key(name)) {
            (Mode::Add | Mode::Verify, true) => {
                left_out.push((name, "Waybill has another text for it".into()));
            }
            (Mode::Verify, false) => left_out.push((name, "Waybill lacks it".into())),
            _ => refused.extend(load(target, code)?.is_err().then_some((name, code))),
        }
    }
    // Their old texts must not go on running, and may have the names of functions that have moved to another library.
    for (name, _) in refused.iter().filter(|it| present.contains_key(it.0)) {
        delete(target, name)?;
    }
    for (name, code) in refused {
        left_out.extend(load(target, code)?.err().map(|reason| (name, reason)));
    }
    Ok(left_out.iter().map(|(name, why)| format!("the function library {name}: {why}")).collect())
}

/// Deletes the target's libraries that are not among `libraries`. If the cluster `is_shared`, it returns a line for each instead.
pub fn sweep(
    libraries: &Libraries,
    target: &mut Connection,
    is_shared: bool,
) -> Result<Vec<String>> {
    let present = match list(target)? {
        Ok(present) => present,
        Err(refusal) if refusal.starts_with("TRYAGAIN") => return Err(Failure::Passing(refusal)),
        // Functions are off, or not for this user, whose imports have then loaded none.
        Err(_) => Libraries::new(),
    };
    let mut kept = Vec::new();
    for name in present.keys().filter(|name| !libraries.contains_key(*name)) {
        if is_shared {
            kept.push(format!("Kept: the function library {name} is only in Waybill"));
        } else {
            delete(target, name)?;
        }
    }
    Ok(kept)
}

fn delete(target: &mut Connection, name: &str) -> Result<()> {
    let refused =
        |why| Failure::Lasting(format!("cannot delete the function library {name}: {why}"));
    change(target, &[b"FUNCTION", b"DELETE", name.as_bytes()])?.map(drop).map_err(refused)
}

/// No fence covers a change of a library, so the import must not succeed while one is unanswered.
fn change(target: &mut Connection, command: &[&[u8]]) -> Result<Answer> {
    target.ask(command).map_err(|failure| {
        Failure::Lasting(format!(
            "{failure}; that node may still change a function library, so import again once it \
             answers or has been stopped"
        ))
    })
}
