//! How many entries one command hands to a consumer.
//!
//! A backlog must never be too large to work off. So where a read of a range would be refused for its cost, or its
//! pending entries for their memory, these return fewer entries than they were asked for, and always at least one.

use crate::access::Writer;
use crate::value::ConsumerGroup;
use level::Level;
use level::fixed::size;

pub struct Page {
    /// The request's work when the command began.
    start: usize,
    entry_cost: usize,
    name_bytes: usize,
    /// How many more entries the present stream may give.
    wanted: usize,
    is_empty: bool,
    has_given: bool,
    /// How many more entries may become pending, and whether any has.
    pending_room: usize,
    has_made_pending: bool,
}

impl Page {
    /// `name_bytes` are those of the group's and the consumer's names.
    pub fn new(db: &Writer, name_bytes: usize) -> Page {
        let entry_cost = ConsumerGroup::change_cost(name_bytes, db.prices());
        Page {
            start: db.meter().work(),
            entry_cost,
            name_bytes,
            wanted: 0,
            is_empty: true,
            has_given: false,
            pending_room: 0,
            has_made_pending: false,
        }
    }

    /// Goes on to a stream, and pays for the visit of its consumer.
    pub fn begin(&mut self, count: usize, db: &Writer) {
        (self.wanted, self.is_empty, self.has_given) = (count, true, false);
        self.pending_room = self.fitting(db).max(1);
        db.charge_request(self.entry_cost / 2);
    }

    pub fn has_room(&self, db: &Writer) -> bool {
        let is_cheap = self.is_empty || self.spent(db) < db.limits().work() / 4;
        self.wanted.min(self.pending_room) > 0 && is_cheap && db.meter().check().is_ok()
    }

    /// Whether no further stream may be read at all.
    pub fn is_overfull(&self, db: &Writer) -> bool {
        self.spent(db) > db.limits().work() || self.has_made_pending && self.fitting(db) == 0
    }

    /// Makes room for one entry, if the page has been spent on entries that were only passed over. Returns whether it did.
    pub fn spare_one(&mut self, db: &Writer) -> bool {
        let is_wasted = !self.has_given && !self.has_room(db);
        let spares = is_wasted && db.meter().level().reaches(Level::THIRD);
        self.is_empty |= spares;
        spares
    }

    /// Whether a search for that entry may go on.
    pub fn may_search(&self, db: &Writer) -> bool {
        self.spent(db) < db.limits().work() / 2
    }

    pub fn add(&mut self, db: &Writer) {
        self.has_given = true;
        self.wanted -= 1;
        self.pass_over(db);
    }

    /// The entry that was last added takes memory, since it was not pending before.
    pub fn note_new_pending(&mut self) {
        self.pending_room -= 1;
        self.has_made_pending = true;
    }

    /// Pays for a pending entry that is looked at or changed, and not returned.
    pub fn pass_over(&mut self, db: &Writer) {
        self.is_empty = false;
        db.charge_request(self.entry_cost);
    }

    fn spent(&self, db: &Writer) -> usize {
        db.meter().work().saturating_sub(self.start)
    }

    /// How many new pending entries fit in what the request may add, beside a new consumer. Half is left for tokens and
    /// a new stream.
    fn fitting(&self, db: &Writer) -> usize {
        let room = db.meter().room().saturating_sub(size::CONSUMER + self.name_bytes);
        let is_limited = db.meter().level().reaches(Level::THIRD);
        if is_limited { room / (2 * size::PENDING_ENTRY) } else { usize::MAX }
    }
}
