//! `CLIENT TRACKING`, `CACHING`, `GETREDIR` and `TRACKINGINFO`.

use bytes::Bytes;
use resp::{Args, Reply};

use super::call::{Action, Call, Handled};
use crate::event::ClientId;
use crate::front::connection::TrackingMode::{Broadcast, EveryRead, OptIn, OptOut};
use crate::front::connection::{Enrolment, Profile, TrackingMode};
use crate::node::tracking::{Tracking, Wishes};
use crate::words::{SYNTAX, integer, is, quote};

const NO_TARGET: &str = "ERR The client ID you want redirect to does not exist";
const TURN_OFF_FIRST: &str =
    "before disabling tracking for this client, and then re-enabling it with a different mode.";

/// The prefixes of one command are compared in pairs.
const PREFIXES_MAX: usize = 1024;

#[derive(Default)]
struct Options {
    redirect: Option<i64>,
    prefixes: Vec<Bytes>,
    is_broadcast: bool,
    opts_in: bool,
    opts_out: bool,
    no_loop: bool,
}

impl Options {
    fn parse(mut words: &[Bytes]) -> Result<Options, Reply> {
        let mut options = Options::default();
        while let Some(word) = words.split_off_first() {
            match &word.to_ascii_lowercase()[..] {
                b"bcast" => options.is_broadcast = true,
                b"optin" => options.opts_in = true,
                b"optout" => options.opts_out = true,
                b"noloop" => options.no_loop = true,
                b"prefix" => options.prefixes.push(words.split_off_first().ok_or(SYNTAX)?.clone()),
                b"redirect" if options.redirect.is_some() && !words.is_empty() => {
                    return Err(Reply::error(
                        "ERR A client can only redirect to a single other client",
                    ));
                }
                b"redirect" => {
                    options.redirect = Some(integer(words.split_off_first().ok_or(SYNTAX)?)?)
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(options)
    }

    fn mode(&self, current: Option<TrackingMode>) -> Result<TrackingMode, Reply> {
        let &Options { is_broadcast, opts_in, opts_out, .. } = self;
        let mistake = match current {
            _ if !is_broadcast && !self.prefixes.is_empty() => {
                "PREFIX option requires BCAST mode to be enabled".into()
            }
            Some(mode) if (mode == Broadcast) != is_broadcast => {
                format!("You can't switch BCAST mode on/off {TURN_OFF_FIRST}")
            }
            _ if is_broadcast && (opts_in || opts_out) => {
                "OPTIN and OPTOUT are not compatible with BCAST".into()
            }
            _ if opts_in && opts_out => "You can't specify both OPTIN mode and OPTOUT mode".into(),
            Some(mode) if opts_in && mode == OptOut || opts_out && mode == OptIn => {
                format!("You can't switch OPTIN/OPTOUT mode {TURN_OFF_FIRST}")
            }
            _ if is_broadcast => return Ok(Broadcast),
            _ if opts_in => return Ok(OptIn),
            _ => return Ok(if opts_out { OptOut } else { EveryRead }),
        };
        Err(Reply::error(format!("ERR {mistake}")))
    }
}

/// `args` is the whole command, with at least `ON` or `OFF`.
pub fn tracking(call: &mut Call, args: &[Bytes]) -> Handled {
    let tracker = call.profile.tracking.as_deref_mut();
    if let Some(tracker) = tracker.filter(|it| it.enrolment == Enrolment::Done) {
        tracker.enrolment = Enrolment::None;
        return Ok(Reply::OK.into());
    }
    Options::parse(&args[3..])?;
    if is(&args[2], "on") {
        return Ok(Action::Survey(Args::from(args)));
    } else if !is(&args[2], "off") {
        return Err(SYNTAX);
    }
    call.profile.tracking = None;
    call.server.tracking.remove(call.profile.id);
    Ok(Reply::OK.into())
}

/// The connection that a well-formed `CLIENT TRACKING ON` redirects to, if that can be one of this node's.
pub fn wanted_target(profile: &Profile, args: &[Bytes]) -> Option<ClientId> {
    profile.neighbour(Options::parse(&args[3..]).ok()?.redirect?)
}

/// Runs `CLIENT TRACKING ON`. `target` is the [`wanted_target`], if it exists. With `BCAST`, the command must be
/// deferred, and run again once its enrolment is done.
pub fn turn_on(
    profile: &mut Profile,
    tracking: &mut Tracking,
    args: &[Bytes],
    target: Option<ClientId>,
) -> Result<Enrolment, Reply> {
    let mut options = Options::parse(&args[3..])?;
    if options.redirect.is_some() && target.is_none() {
        return Err(Reply::error(NO_TARGET));
    }
    let mode = options.mode(profile.tracking.as_ref().map(|it| it.mode))?;
    check_overlaps(&options.prefixes, &Vec::from_iter(tracking.prefixes_of(profile.id).cloned()))?;
    if mode == Broadcast && options.prefixes.is_empty() {
        options.prefixes.push(Bytes::new());
    }
    let wishes = Wishes { no_loop: options.no_loop, needs_names: profile.is_lettuce() };
    tracking.add(profile.id, wishes, &options.prefixes)?;
    let tracker = profile.tracking.get_or_insert_default();
    (tracker.mode, tracker.no_loop, tracker.redirect) = (mode, options.no_loop, target);
    (tracker.is_redirect_broken, tracker.has_exception) = (false, false);
    tracker.enrolment = if mode == Broadcast { Enrolment::Pending } else { Enrolment::None };
    Ok(tracker.enrolment)
}

fn check_overlaps(new: &[Bytes], existing: &[Bytes]) -> Result<(), Reply> {
    if new.len() > PREFIXES_MAX || new.iter().any(|prefix| prefix.len() > PREFIXES_MAX) {
        return Err(Reply::error(format!(
            "ERR a command may give {PREFIXES_MAX} prefixes, of {PREFIXES_MAX} bytes each"
        )));
    }
    for (index, prefix) in new.iter().enumerate() {
        for (whose, others) in [("an existing", existing), ("another provided", &new[index + 1..])]
        {
            if let Some(other) =
                others.iter().find(|it| it.starts_with(prefix) || prefix.starts_with(it))
            {
                let (prefix, other) = (quote(prefix), quote(other));
                return Err(Reply::error(format!(
                    "ERR Prefix '{prefix}' overlaps with {whose} prefix '{other}'. \
                     Prefixes for a single client must not overlap."
                )));
            }
        }
    }
    Ok(())
}

pub fn caching(profile: &mut Profile, choice: &[u8]) -> Result<Reply, Reply> {
    let tracker = profile.tracking.as_mut().ok_or(Reply::error(
        "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or \
         OPTOUT mode enabled",
    ))?;
    let (choice, mode, name) = match () {
        () if is(choice, "yes") => ("YES", OptIn, "OPTIN"),
        () if is(choice, "no") => ("NO", OptOut, "OPTOUT"),
        () => return Err(SYNTAX),
    };
    if tracker.mode != mode {
        return Err(Reply::error(format!(
            "ERR CLIENT CACHING {choice} is only valid when tracking is enabled in {name} mode."
        )));
    }
    tracker.has_exception = true;
    Ok(Reply::OK)
}

/// The id that gets the connection's invalidations: 0 for itself, and -1 if it does not track.
pub fn redirection(profile: &Profile) -> i64 {
    let redirect = profile.tracking.as_ref().map(|tracker| tracker.redirect);
    redirect.map_or(-1, |target| target.map_or(0, |id| profile.number_of(id)))
}

pub fn info(call: &Call) -> Reply {
    let flags = call.profile.tracking.as_ref().map_or(vec![("off", true)], |it| {
        vec![
            ("on", true),
            ("bcast", it.mode == Broadcast),
            ("optin", it.mode == OptIn),
            ("caching-yes", it.mode == OptIn && it.has_exception),
            ("optout", it.mode == OptOut),
            ("caching-no", it.mode == OptOut && it.has_exception),
            ("noloop", it.no_loop),
            ("broken_redirect", it.is_redirect_broken),
        ]
    });
    let flags = flags.into_iter().filter(|&(_, is_set)| is_set).map(|(name, _)| Reply::bulk(name));
    let prefixes = call.server.tracking.prefixes_of(call.profile.id).map(Reply::bulk);
    Reply::Map(vec![
        (Reply::bulk("flags"), Reply::Set(flags.collect())),
        (Reply::bulk("redirect"), Reply::Integer(redirection(call.profile))),
        (Reply::bulk("prefixes"), Reply::Array(prefixes.collect())),
    ])
}
