//! The fleet's [news](cluster::News) on a real machine, and the requests that machines put to each other by name.
//!
//! None of this needs a seat, and none of it runs on a thread that serves clients. [`host::news`] decides whom to call.
//!
//! ```text
//! desk       one machine's copy: takes news in, saves it, passes it on, and answers requests
//! own_file   which cluster file is in force: the machine's own, or a later one in the news
//! host_edits which edits of the machine's own file another file would undo
//! original   that file before those edits, until a first one is applied
//! link       dialling a machine by name, and admitting one
//! message    what is said on such a link
//! addresses  where to ask, if the cluster file names no machine that runs
//! locate     brings a subcommand's cluster file up to date
//! inquiry    the same over peer links, for a subcommand that acts as a node
//! relay      lets a subcommand ask any machine, through one node
//! ```

pub(crate) mod addresses;
mod desk;
mod host_edits;
mod inquiry;
pub(crate) mod link;
mod locate;
pub mod message;
mod original;
mod own_file;
pub(crate) mod relay;
mod saver;

pub use desk::{Desk, OVERTAKEN};
pub use host_edits::undone_by_first;
pub use inquiry::{inquire, locate_for, pass_on_own_file};
pub(crate) use locate::locate_from;
pub use locate::{locate, locate_named};
pub(crate) use own_file::{OwnFile, SAVED, has_saved_news};
pub use own_file::{knows_own_seat, last_applied, last_in_force};
pub use relay::{NotAnAdmin, PIECE_BYTES, Relay};
