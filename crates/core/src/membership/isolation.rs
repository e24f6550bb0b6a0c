//! Whether a driver has itself been paused or cut off, so that its peers' silence is no evidence against them.
//!
//! A driver that hears nobody has nowhere to run work again. Suspecting every node would only queue up rebuilds of
//! results that are not lost, and they would all run when the cut heals. A missing head and a dead peer look the same
//! as a cut, so the driver pings other members too, until one of them answers. Only an answer counts: a driver that can
//! hear but not send still gets other messages for a while. Another driver's answer does not, since both may be behind one cut.
//!
//! The head may be behind that cut too. A driver that hears only the head does suspect its nodes, since a task may have
//! brought them all down. But it moves none of their work until a node answers, and the others have had time to reconnect.
//!
//! Its own tasks show no owner as lost while it hears nobody, since the error would end a job that has lost
//! nothing. That is so unless the head's machine shows that the network works.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::timing::{HEAD_SILENCE, HEARTBEAT, PING_AFTER, PRESUME_LOST_AFTER, TICK, VERDICT_AFTER};
use crate::{Incarnation, Time};

/// A shorter cut ends before TCP's third try, which would come after a peer is suspected.
const SHORT_CUT_AFTER: Duration = Duration::from_millis(600);

/// An answer is overdue, so other members are pinged.
const PING_OTHERS_AFTER: Duration = Duration::from_millis(700);

/// With no head, they are pinged soon enough for an answer to come before the silence passes for a short cut.
const PING_OTHERS_WITHOUT_HEAD_AFTER: Duration = SHORT_CUT_AFTER.checked_div(2).unwrap();

/// Suspicion is put off until somebody is heard. This must come before any peer can be suspected.
const POSTPONE_AFTER: Duration = HEARTBEAT.saturating_mul(2);

/// The other members have had their time to answer.
const CUT_OFF_AFTER: Duration = Duration::from_millis(2_500);

/// After a cut, links come back one at a time, as each is dialled again.
const RECONNECTING_TAKES: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Isolation {
    /// When a runner or the head last answered, and when the head did.
    answered: Time,
    head_answered: Time,
    runner_answered: Time,
    /// When answers last began again, after none for a long time.
    resumed: Option<Time>,
    /// How long the driver had waited with no answer, at the last tick.
    silence: Duration,
    /// The same, but leaving out the head's answers.
    runner_silence: Duration,
    /// When it last began to hear only the head, and until when its suspects keep their work for that.
    only_head: Range<Time>,
    reviewed: Time,
    until: Time,
    /// When it last chose a member to ping.
    tested: Option<Time>,
    /// When it last did so because an answer was overdue.
    doubted: Option<Time>,
    /// A read has put off a loss, and no head has answered since.
    wants_news: bool,
    /// The head does not answer, but its machine does.
    is_head_down: bool,
    /// When it last seemed to be cut off.
    cut_off: Option<Time>,
    /// The links that were refused a moment ago, and when.
    refusals: BTreeMap<Incarnation, Time>,
}

impl Isolation {
    pub fn on_runner_answered(&mut self, now: Time) {
        self.on_answered(now);
        self.runner_answered = now;
    }

    fn on_answered(&mut self, now: Time) {
        if self.answered != Time::default() && now - self.answered >= CUT_OFF_AFTER {
            self.resumed = Some(now);
        }
        self.answered = now;
    }

    pub fn on_head_answered(&mut self, now: Time) {
        self.on_answered(now);
        (self.head_answered, self.wants_news) = (now, false);
    }

    /// From now on it pings other members, though it waits for no peer. That outlasts the read, or a program that polls
    /// with short timeouts would never be up to date.
    pub fn want_news(&mut self) {
        self.wants_news = true;
    }

    pub fn note_head_down(&mut self, is_down: bool) {
        self.is_head_down = is_down;
    }

    /// `waited` is the longest that any peer has been waited for, and `gap` is the time since the last tick.
    pub fn review(&mut self, waited: Duration, gap: Duration, now: Time) {
        self.reviewed = now;
        self.refusals.retain(|_, refused| now - *refused < POSTPONE_AFTER);
        self.silence = waited.min(now - self.answered);
        self.runner_silence = waited.min(now - self.runner_answered);
        if self.runner_silence >= POSTPONE_AFTER && self.silence < POSTPONE_AFTER {
            let began = Time { micros: now.micros - self.runner_silence.as_micros() as u64 };
            self.only_head = began..now + RECONNECTING_TAKES.min(self.runner_silence + PING_AFTER);
        }
        if self.silence >= CUT_OFF_AFTER && !self.is_head_down {
            self.cut_off = Some(now);
        }
        if self.silence.max(gap) >= CUT_OFF_AFTER {
            self.until = now + RECONNECTING_TAKES;
        } else if self.silence >= POSTPONE_AFTER {
            self.until = self.until.max(now + TICK);
        }
    }

    /// If the driver seems to be in a short cut: when that began, and until when links may stay silent if it heals now.
    /// TCP's back-off keeps some so for as long again.
    pub fn short_cut(&self, now: Time) -> Option<Range<Time>> {
        let began = Time { micros: now.micros - self.silence.as_micros() as u64 };
        (SHORT_CUT_AFTER..CUT_OFF_AFTER)
            .contains(&self.silence)
            .then(|| began..now + self.silence + PING_AFTER)
    }

    /// The driver counts as isolated until then at least.
    pub fn prolong(&mut self, until: Time) {
        self.until = self.until.max(until);
    }

    /// After a pause, events may come ahead of the first tick.
    pub fn is_isolated(&self, now: Time) -> bool {
        now < self.until || now - self.reviewed >= CUT_OFF_AFTER
    }

    /// Whether a cut round this driver and the head may be why a suspect is silent. It is no excuse for one that had fallen
    /// silent before, or a node that is slow to answer would keep the work of the dead where it is.
    pub fn may_be_cut_with_head(&self, silent_since: Time, now: Time) -> bool {
        now < self.only_head.end && silent_since + HEARTBEAT > self.only_head.start
    }

    /// Whether an owner's long silence may be taken for its death. After a cut, owners and the head first have as long
    /// to reconnect as a head would give them.
    pub fn is_in_touch(&self, now: Time) -> bool {
        let is_in_touch = self.silence < POSTPONE_AFTER || self.is_head_down;
        let has_settled = self.cut_off.is_none_or(|last| now - last >= VERDICT_AFTER);
        is_in_touch && has_settled
    }

    /// Whether it has been answered for long enough to have heard any news. A head that is down has none.
    pub fn is_up_to_date(&self, now: Time) -> bool {
        let has_caught_up = self.resumed.is_none_or(|resumed| now - resumed >= RECONNECTING_TAKES);
        self.is_head_down || (has_caught_up && now - self.answered < CUT_OFF_AFTER)
    }

    /// Returns whether a refused link shows at once that its peer is gone. A firewall round this driver refuses every
    /// link, so the refusal otherwise waits for the head's next word. And after a verdict, live peers refuse too.
    pub fn on_refused(&mut self, peer: Incarnation, now: Time) -> bool {
        if self.is_isolated(now) {
            return false;
        }
        if !self.is_head_down {
            self.refusals.insert(peer, now);
        }
        self.is_head_down
    }

    /// Call it when the head has spoken, which shows that no firewall caused these.
    pub fn take_refusals(&mut self, now: Time) -> Vec<Incarnation> {
        let refusals = std::mem::take(&mut self.refusals).into_keys();
        refusals.filter(|_| !self.is_isolated(now)).collect()
    }

    /// Whether to ping one more member now. The pings back off, so a long cut does not dial the whole fleet.
    pub fn take_ping(&mut self, now: Time) -> bool {
        let silence =
            if self.wants_news { (now - self.answered).min(PRESUME_LOST_AFTER) } else { self.silence };
        // While the head answers, a new node may join, and work stays where it is until that node has been pinged.
        let silence = silence.max(self.runner_silence.min(PRESUME_LOST_AFTER));
        let has_head = now - self.head_answered < HEAD_SILENCE;
        let is_due = silence >= if has_head { PING_OTHERS_AFTER } else { PING_OTHERS_WITHOUT_HEAD_AFTER }
            && self.tested.is_none_or(|last| now - last >= silence / 8);
        if is_due {
            self.tested = Some(now);
            self.doubted = (self.silence >= PING_OTHERS_AFTER).then_some(now).or(self.doubted);
        }
        is_due
    }

    /// Whether a ping that was sent then may have been held up by this driver's own pause or cut.
    pub fn explains_delay(&self, sent: Time, now: Time) -> bool {
        self.is_isolated(now) || self.doubted.is_some_and(|doubted| sent <= doubted + 2 * PING_AFTER)
    }
}
