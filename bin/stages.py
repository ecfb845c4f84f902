"""Sorts the stacks of a node's profile into the stages of a record's path, for bin/cost."""
import re
from collections import Counter
from collections.abc import Iterable

MEASURING = "(the measuring itself)"

# A stack begins with its thread's name, and belongs to the first stage that matches anywhere in it. So a stage comes before
# those that call it.
STAGES = {
    MEASURING: r"^\[cost-agent|CountedNetwork\.(bytesOf|nameOf|sortByCause)|cost/Traffic|feed/FeedReader",
    "compiler": r"^\[C\d Compiler|CompileBroker::",
    "collector": r"^\[(GC Thread|G1 |VM Thread)",
    "rewriting, packing": r"graph/(Rewrite|ShardWriter|LayerFile|EditedRows\.pack)|store/(Rewriter|Packing|LayerFolder)",
    "storing twins, scrubs": r"store/(Storer|Mirror|RunningSums|FileCopy|\w*Comparer|Mender)|Scrub",
    "applying": r"graph/Shard\.apply|store/LoadedShards\.(lambda\$)?(apply|stage|replay)",
    "sketches": r"closing/(Sketcher|Tracer\.lambda|SecondEntries)|graph/(Sketch|Tracing)",
    "change log": r"store/(ChangeCodec|ChangeLog|LogFollower)|graph/Changes\.(encode|decode)",
    "days: ranking": r"tally/(DayRanker|Subtotals)",
    "days: folding": r"tally/(Days\.|Day(File|List|Scrub|Sums)|Closings)",
    "dates of records": r"graph/(Redating|Forgetting\.lambda\$atHolders)",
    "alerts": r"tercet/(alerts|reads)/|Clue(Finder|Box)|tally/(Window|Ranker|Leaders)",
    "reading pages": r"graph/(PageCache\.fetch|HalfPages\.offer)",
    "sweep": r"graph/(Ages\.(sweep|forEachDue)|DueLists|Sweeper|Forgetting\.findDue|DueEdges)",
    "shipping rows": r"graph/(Shipper|Outbox|Message\.encode)",
    "lookups": r"graph/(Deduplicator|Ages|Pass\.deal|Forgetting\.lambda\$admit)|closing/(Shares|Dealer\.unpack)",
    "credits": r"Credit(Sums|Codec|Rows|Log|Files)|graph/Duty\.credit",
    "intersecting": r"graph/Intersector",
    "sorting, and the rest of the graph": r"tercet/graph/",
    "tally: preparing": r"tally/(Table|Shard)\.(lambda\$)?(prepare|add)",
    "tally: committing": r"tally/(Table|Shard)\.(lambda\$)?commit|writeAndCommit\$",
    "questions": r"tally/(Lookup|Walk)|tercet/query/",
    "tally: the rest": r"tercet/tally/",
    "feeds, dealing": r"tercet/feed/|closing/Dealer",
    "HTTP, parsing": r"tercet/http/|jetty|model/EdgeCodec|ingest/(BatchSample|Scales)",
    "files: writes, syncs": r"jvm/FileDisk",
    "ZooKeeper": r"zookeeper",
    "lanes, BookKeeper": r"bookkeeper|[Bb]ookie|tercet/(log|ingest)/",
    "network": r"^\[(net-|rpc-|tunnel|calls)|io/netty",
    "gossip, T": r"cluster/(Gossip|\w*Report)|engine/Publisher",
    "other tasks": r"tercet/(closing|store|cluster|engine|node)/",
    "wake-ups, timers": r"^\[(ForkJoinPool|VirtualThread|alarms|work-)",
    "other": r"",
}
PATTERNS = {stage: re.compile(pattern) for stage, pattern in STAGES.items()}


def samples_by_stage(collapsed: Iterable[str]) -> Counter[str]:
    """Each line is a stack, a space, and its number of samples."""
    samples: Counter[str] = Counter()
    for line in collapsed:
        stack, _, count = line.rpartition(" ")
        samples[next(stage for stage, pattern in PATTERNS.items() if pattern.search(stack))] += int(count)
    return samples
