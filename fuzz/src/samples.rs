//! Valid encodings, from which each fuzzer starts.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use tenure_codec::{
    Arguments, Digesting, Form, FunctionPickle, Header, Layout, Mention, Plain, Program, Rest, Slot,
};
use tenure_core::*;
use tenure_link::greeting::{self, Purpose, Rebuff};
use tenure_link::{PythonVersion, Versions, bulk, control};
use tenure_node::wire::packets::{Instruction, Report};

use crate::{channel, framed, roster_record};
use tenure_core::{JobId, NodeId, ResultId, Seq, TaskId, TaskSeq};

pub const UP_LINE: &[u8] = br#"["Head",{"pid":7,"start_ticks":9,"boot":"b"}]"#;

const ETCD_ANSWER: &[u8] = br#"{"header":{"revision":"7"},"succeeded":true,"responses":[{"response_put":{}},
    {"response_range":{"kvs":[{"key":"aw==","mod_revision":"5","value":"dmFsdWU="}],"count":"1"}}]}"#;

const POLICY: &[u8] = b"[accounts.risk]\npriority = 10\nshare = 4\nmax_cpus = 2.5\nusers = ['ann']\n";

const NODE: NodeId = NodeId(0x1234_5678_9abc);
const RESULT: ResultId = ResultId { owner: OwnerId { node: NODE, process: ProcessId(3) }, seq: Seq(300) };
const TASK: TaskId = TaskId::of_first_output(RESULT);
const COPY: CopyId = CopyId { result: RESULT, checksum: Checksum(u64::MAX) };
const EXTENT: Extent = Extent { offset: 4096, len: 70_000 };

/// As CPython writes them: nested containers with a cycle and a buffer, and a class that goes by value.
const PICKLES: [&[u8]; 2] = [
    b"\x80\x05]\x94(}\x94(\x8c\x01a\x94K\x01h\x02G?\xf8\0\0\0\0\0\0u\x8f\x94(K\x01K\x02\x90(N\x91\x94h\0\x97\x98e.",
    b"\x80\x05\x8c\x17cloudpickle.cloudpickle\x94\x8c\x14_make_skeleton_class\x94\x93\x94(NNNt\x94R\x94\
      h\x00h\x01\x93h\x04}\x86R0)\x81\x94}\x94\x8c\x0b__globals__\x94Nsb.",
];

pub fn versions() -> Versions {
    Versions { tenure: "1".into(), python: PythonVersion { major: 3, minor: 11 } }
}

/// Each target's name, and its samples.
pub fn all() -> Vec<(&'static str, Vec<Vec<u8>>)> {
    let request = bulk::Request { number: 1, copy: COPY, at: 0, len: 9, hops: 1, upstream: None };
    let ended = Report::Ended { process: ProcessId(1), exit: Exit::Signal(9) };
    let quiet = vec![(peer().incarnation, timing::HEAD_SILENCE)];
    let unheard = Unheard {
        by_head: quiet,
        by_node: vec![(peer().incarnation, timing::TICK)],
        outage: timing::CATCH_UP,
    };
    let hello = ToHead::Hello(Hello {
        policy: 0,
        me: member(),
        version: Some(RosterVersion(1)),
        known: vec![member()],
        horizon: Horizon([(TermId(1), 100)].into()),
        unheard,
    });
    let line = encode(&RosterRecord::Line(member()));
    assert_eq!(
        tenure_head::decode_records(&roster_record(&line), crate::FINGERPRINT).0.len(),
        1,
        "the roster's format has changed"
    );
    let heartbeat = ToHead::Heartbeat {
        span: tenure_core::timing::HEARTBEAT,
        usage: Box::<Usage>::default(),
        strangers: vec![(NODE, Some(peer()))],
        unreachable: vec![NODE],
        is_repeat: false,
    };
    let update = FromHead::Update(RosterUpdate { lines: vec![member()], ..RosterUpdate::default() });
    let status = FromHead::Status(vec![(member(), Usage::default())]);
    vec![
        ("greeting", greetings()),
        ("control", control::batch::encode(&messages()).map(|batch| segments(&batch)).collect()),
        ("messages", messages().iter().map(|message| encode(&vec![message])).collect()),
        ("to_head", vec![framed(&hello, &[]), framed(&heartbeat, &[])]),
        ("from_head", vec![framed(&update, &[]), framed(&status, &[])]),
        ("inquiries", vec![framed(&Inquiry::Tables(Question::Dossier(RESULT)), &[])]),
        ("handle", vec![RESULT.to_string().into_bytes()]),
        ("bulk", vec![framed(&Some(request), &[]), framed(&bulk::Response::Chunk(1), b"bytes")]),
        ("requests", vec![channel(&requests())]),
        ("replies", vec![channel(&replies())]),
        ("packets", vec![encode(&Instruction::Fork(ProcessId(1))), encode(&ended)]),
        ("logs", vec![tenure_node::encode_record(&logged()).repeat(2)]),
        ("roster", vec![roster_record(&line).repeat(2), line]),
        ("etcd", vec![ETCD_ANSWER.to_vec()]),
        ("up_record", vec![UP_LINE.to_vec(), b"127.0.0.1:7411,[::1]:1,name:2".to_vec()]),
        ("policy", vec![POLICY.to_vec()]),
        (
            "history",
            files_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../tests/operations/history_samples")),
        ),
        ("ring", [128_u16, 256, 384].map(|offset| [&offset.to_le_bytes()[..], &[1; 16]].concat()).into()),
        ("value", values()),
        ("arguments", calls()),
        ("pickle", PICKLES.map(<[u8]>::to_vec).into()),
    ]
}

/// Each line of a log counts as a file.
fn files_in(path: &Path) -> Vec<Vec<u8>> {
    if path.is_dir() {
        path.read_dir().unwrap().flat_map(|entry| files_in(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "jsonl") {
        fs::read_to_string(path).unwrap().lines().map(Vec::from).collect()
    } else {
        vec![fs::read(path).unwrap()]
    }
}

fn encode(item: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(item).unwrap()
}

fn blob() -> Blob {
    b"blob"[..].into()
}

fn peer() -> Peer {
    Peer {
        incarnation: Incarnation { number: 1, ..Incarnation::unassigned(NODE) },
        address: ([127, 0, 0, 1], 7411).into(),
    }
}

fn resources() -> Resources {
    Resources { cpu: UNIT, named: [("memory".into(), 1 << 40)].into() }
}

fn member() -> Member {
    let profile = Profile {
        hostname: "host".into(),
        pid: 7,
        program: "job.py".into(),
        started: Moment(1),
        has_driver: true,
        resources: resources(),
        store_bytes: 9,
        platform: Default::default(),
        site: Default::default(),
        is_spot: true,
    };
    Member { peer: peer(), profile: Some(Arc::new(profile)), verdict: Some(Verdict::Silent) }
}

fn template() -> Arc<Template> {
    let job = Arc::new(Job { setup: blob(), ..Job::new(JobId::of_driver(NODE)) });
    Arc::new(Template {
        code: blob(),
        needs: resources(),
        max_retries: Some(3),
        timeout: Some(std::time::Duration::from_secs(1)),
        ..Template::new(TemplateId(u128::MAX), tenure_core::FunctionId(1), job, "task")
    })
}

fn failure() -> Arc<Failure> {
    Arc::new(Failure::of(RESULT, Cause::Raised { summary: blob(), exception: Some(TASK.exception()) }))
}

fn greetings() -> Vec<Vec<u8>> {
    let control = Purpose::Control { from: peer(), to: peer().incarnation, generation: 1, is_relayed: false };
    let purposes = [Purpose::Head, control, Purpose::Bulk(NODE), Purpose::Tunnel(peer().address)];
    let answer = framed(&(versions(), greeting::Answer::Err(Rebuff::Dead)), &[]);
    purposes.iter().map(|purpose| framed(&(versions(), purpose), &[])).chain([answer]).collect()
}

fn segments(batch: &[u8]) -> Vec<u8> {
    let (start, end) = batch.split_at(batch.len() / 2);
    let segment = |number, ends_batch, payload| {
        framed(
            &control::Header {
                ack: number,
                segment: Some(control::Segment { number, ends_batch, class: control::Class::Ordinary }),
            },
            payload,
        )
    };
    [segment(0, false, start), segment(1, true, end), segment(2, true, batch)].concat()
}

fn messages() -> Vec<Message> {
    let location = Location {
        job: JobId::of_driver(NODE),
        copy: COPY,
        size: 9,
        sources: vec![NODE; 3].into(),
        hops: 1,
        is_unrepeatable: true,
        renames: [(RESULT, COPY.result)].into_iter().collect(),
    };
    let output = Output {
        body: Body::Inline(blob()),
        digest: Digest(1),
        opaque_type: None,
        doubt: None,
        inner: vec![RESULT],
        lender: Some(RESULT.owner),
    };
    let outcome = Outcome::Returned {
        outputs: vec![output; 2].into(),
        reach: Reach::Handles,
        read: [RESULT].into(),
        ran_us: 9,
        build_us: 3,
        took_us: Some(9),
        variation: Default::default(),
    };
    vec![
        Message::Hold(vec![RESULT; 2]),
        Message::Listed { refused: vec![(RESULT, Refusal::Freed)] },
        Message::Located { result: RESULT, need: Need::Value, answer: Answer::Failed(failure()) },
        Message::Define(template()),
        Message::Run(Attempt {
            terms: tenure_core::Terms::default(),
            ancestors: tenure_core::Ancestors::default(),
            may_be_evicted: true,
            expected_ms: 5,
            is_backup: false,
            is_sole_reader: true,
            supervision: Some(tenure_core::Supervision::Confirmed),
            ancestry: Some(Default::default()),
            id: AttemptId(1),
            task: TASK,
            template: template().id,
            args: blob(),
            inputs: vec![
                Input::Inline(blob(), Default::default()),
                Input::Stored(location),
                Input::Followed(0),
            ],
            follows: Some(AttemptId(0)),
            rank: Rank::default(),
        }),
        Message::Withheld { attempt: AttemptId(1), outcome: outcome.clone() },
        Message::Ended { attempt: AttemptId(1), outcome },
        Message::Copied(COPY),
    ]
}

fn logged() -> Logged {
    let (task, text) = ("f".into(), "one\ntwo\n".into());
    let printed = Printed { pid: 1, task, id: Some(TASK), to_stderr: false, to_driver: true, text };
    Logged { at: Moment(1), job: JobId::of_driver(NodeId(1)), printed }
}

fn requests() -> Vec<Request> {
    let (template, results) = (template(), vec![RESULT; 2]);
    let call = Call {
        seq: TaskSeq::of_first_output(Seq(1)),
        template: template.id,
        site: SiteId(1),
        args: blob(),
        inputs: results.clone(),
        carried: vec![],
    };
    let value = Sealed {
        payload: Payload::Written(EXTENT),
        checksum: Checksum(1),
        digest: Digest(1),
        opaque_type: Some("model.Curve".into()),
        doubt: Some("model.Curve".into()),
        inner: vec![RESULT],
    };
    vec![
        Request::Define(template),
        Request::Submit(call, Caller::Task),
        Request::Hold { request: Some(RequestId(1)), results, cover: Cover::Value(RESULT) },
        Request::CreateSpares { request: RequestId(3), size: EXTENT.len },
        Request::InnerStepEnded { clock_us: 90 },
        Request::Done(Ending::Returned {
            outputs: vec![value],
            loaded_names: true,
            ran_us: 70,
            build_us: 0,
            variation: Default::default(),
        }),
    ]
}

fn replies() -> Vec<Reply> {
    let inputs = vec![Argument::View(View::Mapped(EXTENT)), Argument::Previous(0)];
    vec![
        Reply::Define(template()),
        Reply::Run(Assignment {
            turn: 1,
            task: TASK,
            template: template().id,
            args: blob(),
            inputs,
            confinement: None,
            is_rebuild: false,
            is_inner_step: true,
        }),
        Reply::Got { request: RequestId(1), got: Got::Values(vec![View::Inline(blob())]) },
        Reply::Got { request: RequestId(2), got: Got::Failed(failure()) },
        Reply::Spares(RequestId(3), vec![EXTENT]),
    ]
}

fn values() -> Vec<Vec<u8>> {
    let value = |form, body: &[u8], buffers: &[&[u8]]| {
        let header = encode(&Header {
            mentions: vec![Mention::Live(RESULT), Mention::Dead(RESULT, Refusal::Freed)],
            form,
        });
        let layout = Layout::new(&header).then_bytes(body).then_buffers(buffers.iter().copied());
        layout.to_blob(Digesting::Bytes).0.to_vec()
    };
    vec![
        value(Form::Plain(Plain::Str("text")), &[], &[]),
        value(Form::Bytes, b"bytes", &[]),
        value(Form::Array { dtype: 'B', shape: vec![2, 2].into(), is_fortran: false }, &[], &[b"four"]),
        value(Form::Pickle { pickle_len: 2, buffer_lens: vec![3, 1] }, b"N.", &[b"one", b"2"]),
    ]
}

fn calls() -> Vec<Vec<u8>> {
    let mentions = vec![Mention::Live(RESULT)];
    let slots = vec![
        Slot::Plain(Plain::Float(0.5)),
        Slot::NextInput,
        Slot::NextOfRest,
        Slot::Dead(RESULT, Refusal::Freed),
    ];
    vec![
        encode(&Program {
            mentions: mentions.clone(),
            function: FunctionPickle::Inline(b"N."),
            identity: 7,
            time: 7,
            retry_on: Some(b")."),
            retry_mentions: Vec::new(),
            num_returns: 1,
            deferred_from: Some(3),
            keep: Some(true),
        }),
        encode(&Arguments {
            slots: slots.into(),
            keywords: vec!["key"],
            mentions,
            rest: Rest::Inline(blob()),
            lineage: Some(7),
            checkpoint: 1,
        }),
    ]
}
