//! Confines a user to its keys, channels and databases. `login` checks its role.

use cluster::Database;
use keyspace::{Guard, Listing, Meter};
use level::Level;
use resp::Reply;

use super::Call;
use crate::front::connection::Profile;
use crate::pipeline::plan::DataCommand;

const LISTING_IN_MULTI: &str = "NOPERM a user who is confined to some keys or channels can list \
    them only outside MULTI";

/// Succeeds at once for a user who may touch everything.
#[inline]
pub fn check<T: Default>(
    profile: &Profile,
    check: impl FnOnce(Guard, Database) -> Result<T, Reply>,
) -> Result<T, Reply> {
    let Some(permissions) = &profile.permissions else { return Ok(T::default()) };
    check(Guard::new(permissions, &Meter::at(Level::OF_THIS_BUILD)), profile.database)
}

/// Returns how the command's reply must be filtered, if it must.
#[inline]
pub fn check_data(profile: &Profile, command: &DataCommand) -> Result<Option<Listing>, Reply> {
    check(profile, |guard, database| {
        let args = command.args();
        let listing = match command.spec() {
            Some(spec) => guard.check(database, spec, args).map(|()| Listing::of(spec, args))?,
            // A ledger command has one key, or lists them.
            None => {
                guard.check_keys(database, args.get(1))?;
                (args.len() == 1).then_some(Listing::Keys)
            }
        };
        match listing.filter(|&listing| guard.hides(listing)) {
            Some(_) if profile.transaction.is_open() => Err(Reply::error(LISTING_IN_MULTI)),
            listing => Ok(listing),
        }
    })
}

/// Has the shards pass over forbidden names, if they can. The reply of a cluster below level 4 can only be filtered.
pub fn confine_listing(call: &Call, command: &mut DataCommand) {
    let is_below =
        |shard| call.shards.get(shard).level().is_some_and(|it| !it.reaches(Level::FOURTH));
    if command.spec().is_some() && !call.shards.map().shards().any(is_below) {
        let added = call.profile.permissions.iter().flat_map(|it| keyspace::confine(it));
        added.for_each(|it| command.append(it));
    }
}
