package dev.tercet.platform.tuning;

/** The leaders and followers of the graph's replicas, and the messages between them. */
public final class ClosingTuning extends DerivedSection {
    /**
     * A replica that trails the most advanced one by more than this stops leading, and copies epochs instead. Changes are
     * three times the size of the records, and crowd the links, so it first rides out any passing overload.
     */
    public final long fallenBehindMillis = deadlines.freshMillis / 2;

    /** It may lead again once it is this near. A follower at another site trails by a round trip or two. */
    public final long caughtUpMillis = 1_000;

    /** A site or a machine is slow once it takes this many times as long as another. Then the other can do the work of both. */
    public final int slowerFactor = 2;

    /** Their times are compared over about this long. That must be over before a slow one has made T late. */
    public final long comparedMillis = 2_000;

    /** A link that is this full takes nothing that its far end could compute. The rest is for the lanes' bursts. */
    public final double fullLinkShare = 0.7;

    /** A replica that has gained no ground in this time, although it copies epochs, computes them for as long. */
    public final long gainMillis = deadlines.freshMillis / 3;

    /** That time doubles up to this, since every change of role makes the whole team start again. */
    public final long maxComputingAnywayMillis = 4 * deadlines.freshMillis;

    /** A leader that lacks cache is disk-bound from this many reads a second. A node has several, and one disk. */
    public final int diskBoundReadsPerS = shrink(2_000, 5);

    /** But only after so many seconds in a row, since a cache that has room to grow does so sooner. */
    public final int diskBoundSeconds = 3;

    /** It then counts as disk-bound for at least this long. */
    public final long diskBoundMillis = shrink(60_000, 20_000);

    /** That time doubles up to this while the reads keep coming back. */
    public final long maxDiskBoundMillis = 10 * diskBoundMillis;

    /** A shadow site copies while that takes at most this much for a record. More would cost the links as much as broadcasting. */
    public final int copiedBytesPerRecord = shrink(12, 500);

    /** A duty with fewer records costs a few hundredths of a core, which is worth less than a check of every epoch. */
    public final int leastCopiedRecordsPerS = shrink(20_000, 5);

    /** Both are measured over this long. */
    public final long copyReviewMillis = 5_000;

    /** A site that stands by computes an epoch this often, on a cold cache. Its change log waits for that. */
    public final long sampleMillis = shrink(60_000, 10_000);

    /** A home site keeps an epoch's records this long for its sketch. */
    public final long sketchedMillis = deadlines.lateMillis;

    /** A letter between the parts of a shadow site is worth its cost once it spares the link this many entries. */
    public final int leastLetterEntries = shrink(64, 1);

    /** A replica that traces sketches waits this long for an epoch's records or letters. */
    public final long tracePatienceMillis = deadlines.lateMillis;

    /** It then copies whole changes for this long. Its team mates' patience outlasts that. */
    public final long untracedMillis = tracePatienceMillis / 3;

    /** A site that stands by computes once its duty has lost this much ground, which outlasts a lane's failover. */
    public final long stalledMillis = deadlines.freshMillis / 3;

    /** It goes on for this long, and then for twice as long if the home site is stuck again. */
    public final long helpMillis = deadlines.freshMillis;

    /** A home site that is busy for this share of the time may be slow, so an idle shadow site tries to outrun it. */
    public final double saturatedShare = 0.8;

    /** Unless its own processors are busier than this. It could not win then, and would only slow down whatever they do. */
    public final double mostTrialLoad = 0.7;

    /** Both are measured over about this long. */
    public final long busyMemoryMillis = comparedMillis / 2;

    /** A trial leaves its team time to start and to catch up, and the home site time to compare the two. */
    public final long trialMillis = 3 * comparedMillis;

    /** A trial that does not outrun the home site is followed by none for this long. */
    public final long betweenTrialsMillis = 2 * deadlines.freshMillis;

    /** That time doubles up to this, so that a duty which is merely heavy is computed twice for a fortieth of the time. */
    public final long maxBetweenTrialsMillis = 40 * trialMillis;

    /** A hot replica that is no longer wanted stays so for this many times as long as its waking took. */
    public final int awakePerWaking = 10;

    /** That is at least this long, which outlasts a team's new start. */
    public final long leastAwakeMillis = deadlines.refusalMillis;

    /** It is at most this long, since a waking may also have waited for a repair. */
    public final long mostAwakeMillis = 4 * deadlines.freshMillis;

    /** A node compares its leaders with their twins over spells of this length. Gossip blurs shorter ones. */
    public final long spellMillis = 1_000;

    /** A leader can hold its team up only if it works for at least this share of a spell. */
    public final double holdingUpShare = 0.4;

    /** Its node is slow once it has lost more than so many spells, since one may hold a burst of rewrites. */
    public final int slowSpells = 2;

    /** A twin compares its leader with the team over these shorter spells, since a needless race costs little. */
    public final long raceSpellMillis = 350;

    /** If it is warm, it joins once the leader has held the team up in so many, and kept pace in none between them. */
    public final int joiningSpells = 2;

    /** Otherwise it wakes after so many. */
    public final int wakingSpells = 4;

    /** Its twin then races it for at least this long. */
    public final long helpsTwinMillis = 6_000;

    /** A part's message is overdue after this long, which outlasts most pauses of a collector or a host. */
    public final long overdueMillis = 200;

    /** So many times the usual wait for a round are added to that. */
    public final int overdueFactor = 3;

    /** The usual wait is that of about so many rounds. */
    public final int usualRounds = 16;

    /** A spare that has been called races for at least this long, by when gossip has told its team so. */
    public final long callMillis = 2 * deadlines.nodeSilenceMillis;

    /** Spares are called if at most one part in this many is overdue. */
    public final int partsPerCall = 4;

    /** Or else at most this many, which one machine may lead. */
    public final int leastCalledParts = 2;

    /** At a smaller site a twin races only for a slow leader. Few machines rarely have a straggler, and all would pay. */
    public final int leastRacingNodes = shrink(4, 3);

    /** So it does in a duty with fewer records than about 5,000 a second, as long as its team is mostly idle. */
    public final long leastRacedBytesPerS = shrink(40_000L, 1L);

    /** Otherwise a twin races once its machine's processors are busy for less than this share, which the race may double. */
    public final double spareLoad = 0.45;

    /** Beyond this share they are full. That ends a race. Beside other leaders, it ends a twin's warmth in an overload too. */
    public final double fullLoad = 0.85;

    /** Where the race takes another leader's disk and cache, the median leader must also work for less than this share. */
    public final double spareShare = 0.35;

    /** The same if it takes cache that lookups need, since a leader may then take four times as long. */
    public final double spareShareWithoutCache = 0.15;

    /** Twins stay warm, which costs about a tenth more processor time, once the team is busy for less than this share. */
    public final double warmShare = 0.8;

    /** A twin that has its machine to itself outlasts a pause of this length, since its cache may take as long to fill. */
    public final long idleWarmMillis = shrink(600_000, 20_000);

    /** A team that is busy for more than this share of its time cannot keep up. */
    public final double overloadedShare = 0.93;

    /** A race beside another leader may be the cause if the median leader works for more than this share. */
    public final double overworkedShare = 0.45;

    /** These are measured over so many of the twins' spells, which outlast the backlog of a lane's failover. */
    public final int spareSpells = 12;

    /** After an overload they rest for this long. A cold start is one too, and must not leave a team without twins for long. */
    public final long savingMillis = shrink(10_000, 5_000);

    /** That time doubles up to this while the overloads keep coming back. */
    public final long maxSavingMillis = shrink(960_000, 80_000);

    /** A leader that trails its twin by more than this copies the twin's epochs, which is much cheaper. */
    public final long lostRaceMillis = deadlines.nodeSilenceMillis;

    /** It does so for at least this long. */
    public final long sitOutMillis = 1_000;

    /** That time doubles up to this. A longer one would cost it its cache, which only computing can warm. */
    public final long maxSitOutMillis = 4 * sitOutMillis;

    /** It computes again once it is this near. */
    public final long joiningMillis = lostRaceMillis / 3;

    /** A second replica that has led alone goes on for this long beside the first, which may yet fall behind. */
    public final long lingerMillis = (slowSpells + 2) * spellMillis;

    /** A leader keeps its messages for this long, for team mates that trail their twins. */
    public final long keptLetterMillis = 2 * lostRaceMillis;

    /** But beyond the last two rounds it keeps at most this much, and as much of what it has received, for comparing. */
    public final long keptLetterBytes = shrink(4L << 20, 20_000L);

    /** That is a second's worth at the highest rates, and less than a twin may trail. So a larger heap gives up to this. */
    public final long mostKeptLetterBytes = shrink(16L << 20, 20_000L);

    /** It gives one byte in this many. */
    public final int keptLetterDivisor = 256;

    /** A replica that has woken is not blamed for losing races until it has kept pace once, or this time has passed. */
    public final long coldMillis = shrink(90_000, 5_000);

    /** One that has not computed for this long counts as cold again. It outlasts the spells in which it sits out. */
    public final long coolingMillis = 3 * maxSitOutMillis;

    /** A slow node takes its work back after this long. Rented machines crawl for about a minute. */
    public final long slowMillis = shrink(60_000, 20_000);

    /** So the time doubles up to this. */
    public final long maxSlowMillis = 16 * slowMillis;

    /** A node that is told to stop waits this long at most for its neighbours, whose replicas must first wake. */
    public final long handoverMillis = 8_000;

    /** Status shows where about this much of a leader's latest time has gone. */
    public final long recentStagesMillis = 10_000;

    /** A replica asks the others this often what their edges have cost, and saves the measure if it has grown. */
    public final long saveCostMillis = 5_000;

    /** How long a replica stands aside after a failure: long enough for gossip to make another one the leader. */
    public final long restMillis = 500;

    /** A stream of messages between leaders that is silent for this long is opened again. It has heartbeats. */
    public final long silenceMillis = deadlines.nodeSilenceMillis;

    /** That time doubles up to this, so that a very large message can arrive. */
    public final long maxSilenceMillis = deadlines.freshMillis;

    /** The pause before a broken stream is opened again. The whole team waits for it, and the other end is near. */
    public final long reconnectMillis = vary(25, 20, 60);

    /** Dealt records are remembered up to this size: a few epochs at the highest rates, for the parts that ask later. */
    public final long dealtBytes = shrink(16L << 20, 4_000L);

    /** A replica's credits move from memory to disk beyond this size. A node has about eight replicas. */
    public final long creditMemoryBytes = shrink(16L << 20, 8_000L);

    /** So do credits that have waited this long, which happens only while a copy is missing, so that a restart finds them. */
    public final long creditMemoryMillis = shrink(2 * deadlines.freshMillis, 6_000);

    /** This much waits only until it is late, since a power loss makes a team rewind and compute it again while it is cold. */
    public final long costlyCreditBytes = shrink(256L << 10, 2_000L);

    /** On a small node that is one byte in this many of its memory, since the rewind must fit in there. */
    public final int costlyCreditDivisor = 256;

    ClosingTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "a replica does not switch back and forth between leading and following",
                deadlines.pollMillis,
                caughtUpMillis,
                fallenBehindMillis);
    }
}
