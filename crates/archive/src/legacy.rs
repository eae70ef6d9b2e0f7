//! What a restored replica had yet to archive when its restore was undone.
//!
//! The replica that is put back links its new timeline to its old one, across the whole life of the restored shard. Without
//! these objects, the archive would take that time for an outage. They are of no timeline that the shard goes on from, so no
//! news tells that they are archived, and each replica uploads all that it has.

use std::io;

use ::store::Disk;

use crate::backlog::{labelled_file, name_of, parse_file};
use crate::name::{Name, Object};

const LABEL: &str = "legacy";

/// One object of a legacy. The order is that of the uploads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Bequest {
    is_manifest: bool,
    pub name: Name,
    /// See [`legacy_of`].
    only_for: Option<u64>,
}

impl Bequest {
    fn new(name: Name, only_for: Option<u64>) -> Bequest {
        Bequest { is_manifest: matches!(name.object, Object::Manifest { .. }), name, only_for }
    }

    pub fn in_file(file: &str) -> Option<Bequest> {
        let (label, name) = parse_file(file)?;
        let only_for = match label.strip_prefix(LABEL)? {
            "" => None,
            digits => Some(digits.parse().ok()?),
        };
        Some(Bequest::new(name, only_for))
    }

    pub fn file(&self) -> String {
        let store = self.only_for.map(|it| it.to_string()).unwrap_or_default();
        labelled_file(&format!("{LABEL}{store}"), &self.name)
    }

    pub fn is_for(&self, destination: u64) -> bool {
        self.only_for.is_none_or(|it| it == destination)
    }
}

/// Each file of this spool, with the name that it needs in the folder that is put back. A whole restore may have had another
/// store than the cluster that comes back, so its objects are `only_for` its own [`destination`](crate::destination).
pub fn legacy_of(disk: &dyn Disk, only_for: Option<u64>) -> io::Result<Vec<(String, String)>> {
    let with_new_name = |file: String| {
        let own = name_of(&file).map(|name| Bequest::new(name, only_for));
        let new_name = own.or_else(|| Bequest::in_file(&file))?.file();
        Some((file, new_name))
    };
    Ok(disk.list()?.into_iter().filter_map(with_new_name).collect())
}
