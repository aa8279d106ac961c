import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Counts the stuck parcels, and prints the snapshot that the count describes. */
void main() throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:5440/livemirror?user=livemirror";
    try (Connection connection = DriverManager.getConnection(url);
            Statement statement = connection.createStatement();
            ResultSet rows = statement.executeQuery(
                    "SELECT count(*), snapshot_timestamp() FROM parcel WHERE status = 'stuck'")) {
        rows.next();
        System.out.println(rows.getLong(1) + " stuck at " + rows.getTimestamp(2).toInstant());
    }
}
